package org.balvane.auditlog.format.receipt;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.VerificationException;

/** The text form of a certified checkpoint: https://c2sp.org/signed-note around https://c2sp.org/tlog-checkpoint. */
public final class SignedNote {
    private static final String SIGNATURE_PREFIX = "\u2014 ";
    /** No member has this key name, since theirs end in a shard number. Readers skip the lines of unknown keys. */
    private static final String CONFIGURATIONS_PREFIX = SIGNATURE_PREFIX + "auditlog/configurations ";

    private static final int MAX_SIGNATURE_COUNT = 256;
    private static final Pattern KEY_NAME = Pattern.compile("[^\\p{IsWhite_Space}\\x00-\\x1f+]+");
    private static final Pattern TEXT =
            Pattern.compile("auditlog/([0-9a-f]{64})/([0-9]{1,4})\n([0-9]{1,18})\n(\\S{44})\n" + "block/v"
                    + Domain.FORMAT_VERSION + " ([0-9]{1,9}) ([0-9]{1,18}) (\\S{44})\n");

    private SignedNote() {}

    /** Returns the note. {@code chain} supplies the key names and must include the checkpoint's epoch. */
    public static String format(CertifiedCheckpoint certified, ConfigurationChain chain) {
        List<VerifierKey> keys;
        try {
            keys = listKeys(certified.checkpoint(), chain);
        } catch (VerificationException e) {
            throw new IllegalArgumentException("chain does not cover the checkpoint: " + e.getMessage(), e);
        }
        StringBuilder note = new StringBuilder(certified.checkpoint().toText()).append('\n');
        certified.signatures().toMap().forEach((member, signature) -> {
            VerifierKey key = keys.get(member);
            Bytes value =
                    new Encoder().writeRaw(key.computeId()).write(signature).toBytes();
            note.append(SIGNATURE_PREFIX)
                    .append(key.name())
                    .append(' ')
                    .append(value.toBase64())
                    .append('\n');
        });
        return note.toString();
    }

    /** Like {@link #format}, with the configurations that lead from genesis to the checkpoint's epoch in one more line. */
    public static String formatWithConfigurations(CertifiedCheckpoint certified, ConfigurationChain chain) {
        String note = format(certified, chain);
        Successors successors = chain.exportSuccessors(certified.checkpoint().epoch());
        return successors.count() == 0
                ? note
                : note + CONFIGURATIONS_PREFIX + successors.encode().toBase64() + "\n";
    }

    /** Returns {@code chain}, extended by the verified configurations of the note at the end of {@code text}, if it has any. */
    public static ConfigurationChain extendChain(String text, ConfigurationChain chain) throws VerificationException {
        Optional<String> line = text.lines()
                .filter(candidate -> candidate.startsWith(CONFIGURATIONS_PREFIX))
                .findFirst();
        return line.isEmpty()
                ? chain
                : chain.extendAll(Decoder.decode(
                        Bytes.fromBase64(line.get().substring(CONFIGURATIONS_PREFIX.length())), Successors::readFrom));
    }

    /**
     * Parses a note without checking its signatures. Signatures by unknown keys, such as a witness's, are skipped.
     *
     * @throws VerificationException if {@code chain} lacks the origin or epoch, or a member signs twice
     */
    public static CertifiedCheckpoint parse(String note, ConfigurationChain chain) throws VerificationException {
        int separator = note.indexOf("\n\n");
        if (separator < 0 || !note.endsWith("\n") || note.length() == separator + 2) {
            throw new FormatException("invalid signed note: expected text, an empty line and signature lines");
        }
        Checkpoint checkpoint = parseCheckpoint(note.substring(0, separator + 1));
        List<VerifierKey> keys = listKeys(checkpoint, chain);
        Map<String, Integer> membersByName = new HashMap<>();
        keys.forEach(key -> membersByName.put(key.name(), membersByName.size()));
        String[] lines = note.substring(separator + 2, note.length() - 1).split("\n", -1);
        FormatException.checkRange("signature line count", lines.length, 1, MAX_SIGNATURE_COUNT);
        Map<Integer, Signature> signatures = new HashMap<>();
        for (String line : lines) {
            String[] fields = line.split(" ", -1);
            if (!line.startsWith(SIGNATURE_PREFIX)
                    || fields.length != 3
                    || !KEY_NAME.matcher(fields[1]).matches()) {
                throw new FormatException("invalid signature line: expected an em dash, a key name and base64");
            }
            Bytes value = Bytes.fromBase64(fields[2]);
            int signatureLength = FormatException.checkRange(
                    "signature length", value.length() - VerifierKey.ID_LENGTH, 1, Integer.MAX_VALUE);
            Integer member = membersByName.get(fields[1]);
            if (member != null
                    && chain.getConfiguration(checkpoint.epoch()).isVoter(member)
                    && keys.get(member).computeId().equals(value.slice(0, VerifierKey.ID_LENGTH))) {
                Signature signature = new Signature(value.slice(VerifierKey.ID_LENGTH, signatureLength));
                if (signatures.put(member, signature) != null) {
                    throw new VerificationException("the checkpoint repeats the signer " + fields[1]);
                }
            }
        }
        return new CertifiedCheckpoint(checkpoint, MemberSignatures.of(signatures));
    }

    private static Checkpoint parseCheckpoint(String text) {
        Matcher matcher = TEXT.matcher(text);
        if (!matcher.matches()) {
            throw new FormatException(
                    "invalid checkpoint: expected the lines origin, size, root and block/v" + Domain.FORMAT_VERSION);
        }
        Checkpoint checkpoint = new Checkpoint(
                new Origin(
                        Hash.fromBytes(Bytes.wrap(HexFormat.of().parseHex(matcher.group(1)))),
                        Integer.parseInt(matcher.group(2))),
                Long.parseLong(matcher.group(3)),
                Hash.fromBytes(Bytes.fromBase64(matcher.group(4))),
                Integer.parseInt(matcher.group(5)),
                Long.parseLong(matcher.group(6)),
                Hash.fromBytes(Bytes.fromBase64(matcher.group(7))));
        if (!checkpoint.toText().equals(text)) {
            throw new FormatException("invalid checkpoint: a number has a leading zero");
        }
        return checkpoint;
    }

    private static List<VerifierKey> listKeys(Checkpoint checkpoint, ConfigurationChain chain)
            throws VerificationException {
        return VerifierKey.listKeys(chain.findCommittee(checkpoint.origin(), checkpoint.epoch()));
    }
}

package org.balvane.auditlog.format.receipt;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** A receipt as a https://c2sp.org/tlog-proof file. The extra line holds the leaf, which the proof authenticates. */
public final class TlogProof {
    public static final String FILE_EXTENSION = ".tlog-proof";

    private static final String FIRST_LINE = "c2sp.org/tlog-proof@v1\n";
    private static final Pattern PREFIX = Pattern.compile(Pattern.quote(FIRST_LINE)
            + "extra (\\S+)\nindex (0|[1-9][0-9]{0,17})\n((?:\\S{44}\n){0," + MerkleProofs.MAX_PROOF_LENGTH + "})\n");

    private TlogProof() {}

    /** Returns whether {@code input}, which must support marks, starts like a tlog-proof. It consumes nothing. */
    public static boolean detectFormat(InputStream input) throws IOException {
        input.mark(FIRST_LINE.length());
        Bytes start = Bytes.wrap(input.readNBytes(FIRST_LINE.length()));
        input.reset();
        return start.equals(Bytes.fromUtf8(FIRST_LINE));
    }

    /** Returns the file's content. {@code chain} must include the epoch of the receipt's checkpoint. */
    public static String format(Receipt receipt, ConfigurationChain chain) {
        StringBuilder text = new StringBuilder(FIRST_LINE)
                .append("extra ")
                .append(receipt.leaf().encode().toBase64())
                .append("\nindex ")
                .append(receipt.index())
                .append('\n');
        receipt.proof().forEach(hash -> text.append(hash.toBytes().toBase64()).append('\n'));
        return text.append('\n')
                .append(SignedNote.formatWithConfigurations(receipt.certified(), chain))
                .toString();
    }

    /** Parses a file without verifying its proof or signatures. */
    public static Receipt parse(String text, ConfigurationChain chain) throws VerificationException {
        Matcher matcher = PREFIX.matcher(text);
        if (!matcher.lookingAt()) {
            throw new FormatException("invalid tlog-proof: expected the lines " + FIRST_LINE.strip()
                    + ", extra and index, proof hashes and an empty line");
        }
        List<Hash> proof = matcher.group(3)
                .lines()
                .map(line -> Hash.fromBytes(Bytes.fromBase64(line)))
                .toList();
        return new Receipt(
                Long.parseLong(matcher.group(2)),
                Decoder.decode(Bytes.fromBase64(matcher.group(1)), Leaf::readFrom),
                proof,
                SignedNote.parse(text.substring(matcher.end()), chain));
    }
}

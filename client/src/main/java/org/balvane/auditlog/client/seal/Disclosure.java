package org.balvane.auditlog.client.seal;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;
import org.balvane.auditlog.format.receipt.SignedNote;
import org.jspecify.annotations.Nullable;

/**
 * The verified content of a document that proves one entry to anybody who has genesis, and opens no other entry.
 *
 * @param entry the original routing key and data
 * @param details null if the document has no headers to prove them
 * @param isAuthorVerified false for seal version 1, whose content the appending member may have copied without being able to read it
 */
public record Disclosure(
        Receipt receipt, Entry entry, @Nullable Details details, boolean isAuthorVerified) {
    private static final Set<String> DETAIL_FIELDS = Set.of("time", "member_name", "key", "entry", "headers");
    private static final Set<String> RECEIPT_FIELDS = Set.of("shard", "index", "leaf", "proof", "checkpoint");

    /** The fields that a reader needs no cryptography for, and the {@code headers} that prove the first two. All but those two are base64. */
    public record Details(String time, String memberName, String key, String entry, String headers) {}

    /** {@code entryKey} opens only {@code storedEntry}, and is empty for a plaintext entry. */
    record Proof(int version, ReceiptJson.Line receipt, String storedEntry, String entryKey) {}

    record Document(
            @JsonUnwrapped Details details, @JsonUnwrapped Proof proof) {}

    /** Returns one line of JSON, without a newline; throws {@link FormatException} if {@code opener} cannot open the entry. */
    public static String format(LogEntry stored, Opener opener, ConfigurationChain chain) throws VerificationException {
        Bytes data = stored.getData();
        Bytes entryKey = Entry.isSealed(data) ? opener.findEntryKey(SealedData.parse(data)) : Bytes.EMPTY;
        if (entryKey == null) {
            throw new FormatException("shard " + stored.getShard() + ", index " + stored.getIndex()
                    + ": the entry is not sealed for any of this client's identities");
        }
        Receipt receipt = stored.getReceipt();
        Entry entry = openContent(receipt, data, entryKey, List.of(stored.getAuthor()), chain);
        return Bytes.wrap(Json.formatLine(new Document(
                        deriveDetails(receipt, entry, stored.getHeaders(), chain),
                        new Proof(
                                Domain.FORMAT_VERSION,
                                ReceiptJson.Line.createWithConfigurations(receipt, chain),
                                data.toBase64(),
                                entryKey.toBase64()))))
                .toUtf8();
    }

    /** Returns {@code chain}, extended by the verified configurations that the disclosure {@code json} carries. */
    public static ConfigurationChain extendChain(Bytes json, ConfigurationChain chain) throws VerificationException {
        return SignedNote.extendChain(Json.parse(json, Proof.class).receipt().checkpoint(), chain);
    }

    /** Verifies every field of a result of {@link #format}. */
    public static Disclosure verify(Bytes json, ConfigurationChain genesis) throws VerificationException {
        Proof proof = Json.parse(json, Proof.class);
        Json.checkVersion(proof.version());
        ConfigurationChain chain = SignedNote.extendChain(proof.receipt().checkpoint(), genesis);
        Receipt receipt = new ReceiptJson().parse(Bytes.wrap(Json.formatLine(proof.receipt())), chain);
        receipt.verify(chain);
        Bytes storedData = Bytes.fromBase64(proof.storedEntry());
        Bytes entryKey = Bytes.fromBase64(proof.entryKey());
        int member = receipt.leaf().producer().member();
        boolean isAuthorVerified = !Entry.isSealed(storedData) || SealedData.namesAuthor(storedData);
        Map<?, ?> fields = Json.parse(json, Map.class);
        if (!Collections.disjoint(fields.keySet(), RECEIPT_FIELDS)) {
            checkReceiptCopy(Json.parse(json, ReceiptJson.Line.class), proof.receipt());
        }
        if (Collections.disjoint(fields.keySet(), DETAIL_FIELDS)) {
            // Without headers the entry's epoch is unknown, and the disclosure names no occupant of the member number.
            List<Author> occupants = IntStream.rangeClosed(
                            0, receipt.certified().checkpoint().epoch())
                    .filter(epoch -> chain.getConfiguration(epoch).isVoter(member))
                    .mapToObj(epoch -> Author.fromEpoch(chain, epoch, member))
                    .toList();
            return new Disclosure(
                    receipt, openContent(receipt, storedData, entryKey, occupants, chain), null, isAuthorVerified);
        }
        Details claimed = Json.parse(json, Details.class);
        CertifiedRange range = Decoder.decode(Bytes.fromBase64(claimed.headers()), CertifiedRange::readFrom);
        Author appender = Author.fromEpoch(
                chain, findCommittee(receipt, range, chain).configuration().epoch(), member);
        Entry entry = openContent(receipt, storedData, entryKey, List.of(appender), chain);
        if (!claimed.equals(deriveDetails(receipt, entry, range, chain))) {
            throw new VerificationException("time, member_name, key or entry is not what the disclosure proves");
        }
        return new Disclosure(receipt, entry, claimed, isAuthorVerified);
    }

    /** A line of an accounting's proof repeats its receipt at the top level, where the note may lack the configurations. */
    private static void checkReceiptCopy(ReceiptJson.Line copy, ReceiptJson.Line receipt) throws VerificationException {
        String note = receipt.checkpoint();
        if (!note.equals(copy.checkpoint())) {
            note = note.replaceFirst("(?<=\n)\u2014 auditlog/configurations [^\n]*\n\\z", "");
        }
        if (!copy.equals(
                new ReceiptJson.Line(receipt.shard(), receipt.index(), receipt.leaf(), receipt.proof(), note))) {
            throw new VerificationException("shard, index, leaf, proof or checkpoint differs from that of receipt");
        }
    }

    private static Committee findCommittee(Receipt receipt, CertifiedRange range, ConfigurationChain chain)
            throws VerificationException {
        return chain.findCommittee(
                chain.getOrigin(receipt.getShard()), range.last().header().epoch());
    }

    private static Details deriveDetails(Receipt receipt, Entry entry, CertifiedRange range, ConfigurationChain chain)
            throws VerificationException {
        Committee committee = findCommittee(receipt, range, chain);
        range.verify(committee);
        List<BlockHeader> later = range.getHeaders().stream()
                .dropWhile(header -> header.treeSize() <= receipt.index())
                .toList();
        if (later.isEmpty()
                || later.size() == range.getHeaders().size()
                || later.getFirst().epoch() != later.getLast().epoch()) {
            throw new VerificationException("the headers do not certify the block that added index " + receipt.index());
        }
        List<Member> members = committee.configuration().members();
        return new Details(
                EntryFormat.formatTime(later.getFirst().summary().timeMillis()),
                members.get(FormatException.checkRange(
                                "member", receipt.leaf().producer().member(), 0, members.size() - 1))
                        .name(),
                entry.key().toBase64(),
                entry.data().toBase64(),
                range.encode().toBase64());
    }

    private static Entry openContent(
            Receipt receipt, Bytes storedData, Bytes entryKey, List<Author> appenders, ConfigurationChain chain)
            throws VerificationException {
        if (!Hash.compute(storedData).equals(receipt.leaf().entryHash())) {
            throw new VerificationException("the stored entry's SHA-256 is not the one in the receipt's leaf");
        }
        if (!Entry.isSealed(storedData) && entryKey.length() > 0) {
            throw new VerificationException("entry_key is not empty, but the entry is not sealed");
        }
        Entry entry = Entry.isSealed(storedData)
                ? SealedData.parse(storedData).open(entryKey, appenders)
                : new Entry(receipt.leaf().key(), storedData);
        // Nodes see only the tag of a sealed entry. A complete lookup reads only the shard of the key.
        int keyShard = Entry.computeShard(entry.key(), chain.getNewest().shardCount());
        if (keyShard != receipt.getShard()) {
            throw new VerificationException("the entry is in shard " + receipt.getShard()
                    + ", but its key routes to shard " + keyShard + ", so no lookup of that key finds it");
        }
        return entry;
    }
}

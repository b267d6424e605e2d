package org.balvane.auditlog.storage;

import java.time.Instant;
import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.json.SuccessorsJson;

/**
 * A member's verified statement that it deleted its copy of a shard up to a certified block on purpose. The member's admin key
 * signs it, so write access to an archive is not enough to excuse a deletion.
 *
 * @param last the checkpoint of the last expired block
 * @param signer the occupant of the number {@code member} in {@code signerEpoch}
 * @param text the content of the record's file
 */
public record Expiry(CertifiedHeader last, int member, int signerEpoch, Member signer, Instant signedAt, String text) {
    /** The setting by which a quorum confirms that members had expired the blocks up to a log time before the current policy. */
    public static final String ACCEPTED_SETTING = "accepted_expiry_millis";

    static final String EXTENSION = "expired";

    /** {@code checkpoint} is a {@link CertifiedHeader} in base64, and the last of {@code configurations} holds the signer's key. */
    record Document(
            int version,
            String checkpoint,
            int member,
            long signedAtMillis,
            String signature,
            SuccessorsJson configurations) {}

    public static boolean isRecord(String path) {
        return path.endsWith("." + EXTENSION);
    }

    /** Signs with the admin key that {@code member} has in the newest epoch of {@code chain}. */
    public static Expiry sign(CertifiedHeader last, ConfigurationChain chain, int member, Signer adminKey, Instant now)
            throws VerificationException {
        Signature signature = adminKey.sign(buildMessage(last.header(), now.toEpochMilli()));
        return verify(
                Bytes.fromUtf8(Json.format(new Document(
                        Domain.FORMAT_VERSION,
                        last.encode().toBase64(),
                        member,
                        now.toEpochMilli(),
                        signature.bytes().toBase64(),
                        SuccessorsJson.fromChain(chain, chain.getEpoch())))),
                chain);
    }

    public static Expiry verify(Bytes json, ConfigurationChain genesis) throws VerificationException {
        try {
            Document document = Json.parse(json, Document.class);
            Json.checkVersion(document.version());
            Successors configurations = document.configurations().toSuccessors();
            ConfigurationChain chain = genesis.extendAll(configurations);
            CertifiedHeader last = Decoder.decode(Bytes.fromBase64(document.checkpoint()), CertifiedHeader::readFrom);
            BlockHeader header = last.header();
            last.verify(chain.findCommittee(header.origin(), header.epoch()));
            // An admin key that was retired before the block does not count.
            int signerEpoch = Math.max(header.epoch(), configurations.getLastEpoch());
            List<Member> members = chain.getConfiguration(signerEpoch).members();
            Member signer = members.get(FormatException.checkRange("member", document.member(), 0, members.size() - 1));
            if (!chain.getConfiguration(signerEpoch).isVoter(document.member())
                    || !chain.getVerifier()
                            .verify(
                                    signer.adminKey(),
                                    buildMessage(header, document.signedAtMillis()),
                                    new Signature(Bytes.fromBase64(document.signature())))) {
                throw new VerificationException("it lacks the signature of member " + document.member());
            }
            return new Expiry(
                    last,
                    document.member(),
                    signerEpoch,
                    signer,
                    Instant.ofEpochMilli(document.signedAtMillis()),
                    json.toUtf8());
        } catch (FormatException | VerificationException e) {
            throw new VerificationException("invalid expiry record: " + e.getMessage(), e);
        }
    }

    public BlockHeader header() {
        return last.header();
    }

    /** Returns false if a later epoch of {@code chain} has replaced the signer or its admin key, which may then have signed afterwards. */
    public boolean isSignerCurrent(ConfigurationChain chain) {
        Member current = chain.getNewest().members().get(member);
        return signerEpoch >= chain.getEpoch()
                || (chain.getNewest().isVoter(member)
                        && current.name().equals(signer.name())
                        && current.adminKey().equals(signer.adminKey()));
    }

    /** Returns the warning for a record whose signer is not current. */
    public String describeRetiredSigner() {
        return "the expiry record of " + signer.name() + " up to index " + header().treeSize()
                + " has the signature of a retired admin key, so it does not prove that the member chose the deletion; 'auditlog expire' signs it again with a current key";
    }

    public SegmentRange getRange() {
        return new SegmentRange(1, header().height(), 0, header().treeSize());
    }

    public boolean covers(SegmentRange range) {
        return getRange().contains(range);
    }

    /** The key names the signer, so that no record replaces that of another member or admin key. */
    public String getArchiveKey() {
        return Archive.getPrefix(header().origin().shard())
                + getRange().getFileName(member + "-" + signerEpoch + "." + EXTENSION);
    }

    @Override
    public String toString() {
        return "the entries before index " + header().treeSize() + " (up to height " + header().height()
                + " and log time "
                + Instant.ofEpochMilli(header().summary().timeMillis()) + ") were expired by " + signer.name() + " at "
                + signedAt;
    }

    /** The first line sets it apart from a checkpoint and from every {@link Domain}. */
    private static Bytes buildMessage(BlockHeader header, long signedAtMillis) {
        return Bytes.fromUtf8("auditlog expiry v1\n" + signedAtMillis + "\n"
                + header.toCheckpoint().toText());
    }
}

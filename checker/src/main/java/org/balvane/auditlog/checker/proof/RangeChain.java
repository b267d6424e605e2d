package org.balvane.auditlog.checker.proof;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The custody certificates or the index certificates of one shard, which must describe consecutive runs of its blocks. */
final class RangeChain {
    /** The code parameters, content length and fragment root. */
    private static final int CODING_LENGTH = 6 + Hashes.LENGTH;

    private final boolean isCustody;
    private long rangeCount;
    private long lastHeight;
    private long endIndex;

    RangeChain(boolean isCustody) {
        this.isCustody = isCustody;
    }

    /** Verifies the certificate at {@code input}, in the block after {@code headers}. */
    void applyCertificate(Input input, Epoch epoch, byte[] origin, List<Header> headers) {
        int start = input.getPosition();
        ProofException.requireTrue(
                input.readU64() == rangeCount++ && input.readU64() == lastHeight + 1,
                "a range does not follow the previous one");
        long height = input.readU64();
        ProofException.requireTrue(height > lastHeight && height <= headers.size(), "a range has a wrong last height");
        Header last = headers.get((int) height - 1);
        ProofException.requireTrue(
                input.readU64() == endIndex
                        && input.readU64() == last.treeSize
                        && input.readU64() == last.timeMillis
                        && Arrays.equals(input.readHash(), Hashes.computeHash(last.message)),
                "a range differs from the log");
        input.readHash();
        ProofException.requireTrue(input.readU32() == epoch.number, "a range certificate is of another epoch");
        input.readSlice(isCustody ? CODING_LENGTH : 0);
        byte[] message = Epoch.createMessage(isCustody ? 16 : 17, origin, input.copyFrom(start));
        Map<Integer, byte[]> signatures = input.readMemberSignatures();
        epoch.verifyQuorum(message, signatures, Epoch.Member::signingKey);
        ProofException.requireTrue(
                !isCustody
                        || 2 * signatures.size()
                                >= epoch.getMemberCount() + Epoch.computeQuorum(epoch.getMemberCount()),
                "a custody certificate has too few holders");
        lastHeight = height;
        endIndex = last.treeSize;
    }
}

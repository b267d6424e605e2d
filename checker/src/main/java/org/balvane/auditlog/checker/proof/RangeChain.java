package org.balvane.auditlog.checker.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The custody certificates of one shard, which must describe consecutive runs of its blocks, and the expiries of those. */
final class RangeChain {
    /** The code parameters, content length and fragment root. */
    private static final int CODING_LENGTH = 5 + Hashes.LENGTH;

    private final List<byte[]> descriptors = new ArrayList<>();
    private int expiredCount;
    private long lastHeight;

    /** Verifies the certificate at {@code input}, in the block after {@code headers}. */
    void applyCertificate(Input input, Epoch epoch, byte[] origin, List<Header> headers) {
        int start = input.getPosition();
        long number = input.readU64();
        long firstHeight = input.readU64();
        ProofException.requireTrue(
                number == descriptors.size() && (number == 0 ? firstHeight > 0 : firstHeight == lastHeight + 1),
                "a range does not follow the previous one");
        long height = input.readU64();
        ProofException.requireTrue(
                height >= firstHeight && height <= headers.size(), "a range has a wrong last height");
        Header last = headers.get((int) height - 1);
        ProofException.requireTrue(
                input.readU64() == (firstHeight == 1 ? 0 : headers.get((int) firstHeight - 2).treeSize)
                        && input.readU64() == last.treeSize
                        && input.readU64() == last.timeMillis
                        && Arrays.equals(input.readHash(), Hashes.computeHash(last.message)),
                "a range differs from the log");
        input.readHash();
        descriptors.add(input.copyFrom(start));
        ProofException.requireTrue(input.readU32() == epoch.number, "a range certificate is of another epoch");
        input.readSlice(CODING_LENGTH);
        byte[] message = Epoch.createMessage(16, origin, input.copyFrom(start));
        Map<Integer, byte[]> signatures = input.readMemberSignatures();
        epoch.verifyQuorum(message, signatures, Epoch.Member::signingKey);
        ProofException.requireTrue(
                2 * signatures.size() >= epoch.getMemberCount() + Epoch.computeQuorum(epoch.getMemberCount()),
                "a custody certificate has too few holders");
        lastHeight = height;
    }

    /** Verifies the expiry certificate at {@code input}, apart from the policy. */
    void applyExpiry(Input input, Epoch epoch, byte[] origin) {
        int start = input.getPosition();
        long number = input.readU64();
        ProofException.requireTrue(
                number >= expiredCount && number + 1 < descriptors.size(),
                "a range has expired already, or no coded range follows it");
        byte[] descriptor = descriptors.get((int) number);
        input.readSlice(descriptor.length - Long.BYTES);
        ProofException.requireTrue(
                Arrays.equals(input.copyFrom(start), descriptor), "an expiry differs from its range");
        ProofException.requireTrue(input.readU32() == epoch.number, "an expiry is of another epoch");
        epoch.verifyQuorum(
                Epoch.createMessage(17, origin, input.copyFrom(start)),
                input.readMemberSignatures(),
                Epoch.Member::signingKey);
        expiredCount = (int) number + 1;
    }
}

package org.balvane.auditlog.consensus.safety;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowedSignature;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Signature;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscrowCodeTest {
    private static final BlockId BLOCK = new BlockId(0, 1, 1, Hash.ZERO);

    private final Random random = new Random(1);

    /** Voters whose numbers have gaps, with one seed and one escrowed signature each. */
    private final class Shard {
        final MemberSet voters;
        final int quorum;
        final int faultLimit;
        final EscrowCode code;
        final Map<Integer, Bytes> seeds = new HashMap<>();
        final Map<Integer, Signature> signatures = new TreeMap<>();
        final Map<Integer, EscrowedSignature> escrowed = new TreeMap<>();

        Shard(int voterCount) {
            voters = drawSubset(MemberSet.ofAll(100), voterCount);
            quorum = 2 * voterCount / 3 + 1;
            faultLimit = (voterCount - 1) / 3;
            code = new EscrowCode(voters, quorum, faultLimit);
            voters.forEach(voter -> seeds.put(voter, drawBytes(EscrowCommit.SEED_LENGTH)));
            for (int signer : voters) {
                signatures.put(signer, new Signature(drawBytes(Signature.LENGTH)));
                escrowed.put(
                        signer,
                        code.encrypt(signatures.get(signer), voters, voter -> code.selectPad(getPads(voter), signer)));
            }
        }

        Bytes getPads(int voter) {
            return code.expandSeed(seeds.get(voter));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 45, 100})
    void anyQuorumOfSeedsDecryptsEverySignatureAndOneFalseSeedNone(int voterCount) {
        Shard shard = new Shard(voterCount);
        for (int round = 0; round < 10; round++) {
            MemberSet sources = drawSubset(shard.voters, shard.quorum);
            int liar = drawSubset(sources, 1).toArray()[0];
            Bytes falsePads = shard.code.expandSeed(drawBytes(EscrowCommit.SEED_LENGTH));

            assertThat(shard.code.decrypt(shard.escrowed, sources, shard::getPads))
                    .isEqualTo(shard.signatures);
            assertThat(shard.code.decrypt(
                            shard.escrowed, sources, voter -> voter == liar ? falsePads : shard.getPads(voter)))
                    .isEmpty();
        }
    }

    /** The corrections are linear in the pads' bits, so the unknown bits minus their rank stay uniformly random. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 44, 45, 46})
    void padsOfAReplacedBlockLeave128BitsUnknown(int voterCount) {
        Shard shard = new Shard(voterCount);
        int padLength = shard.code.getPadLength();
        MemberSet known = drawSubset(shard.voters, voterCount - shard.quorum + shard.faultLimit);
        Map<Integer, BigInteger> basisByBitLength = new HashMap<>();
        int unknownBitCount = 0;

        for (int unknown : shard.voters.subtract(known)) {
            for (int bit = 0; bit < padLength * Byte.SIZE; bit++, unknownBitCount++) {
                byte[] pad = new byte[padLength];
                pad[bit / Byte.SIZE] = (byte) (1 << (bit % Byte.SIZE));
                EscrowedSignature escrowed = shard.code.encrypt(
                        shard.signatures.get(unknown),
                        shard.voters,
                        voter -> Bytes.wrap(voter == unknown ? pad : new byte[padLength]));
                BigInteger row = new BigInteger(1, escrowed.corrections().toByteArray());
                while (basisByBitLength.containsKey(row.bitLength())) {
                    row = row.xor(basisByBitLength.get(row.bitLength()));
                }
                if (row.signum() != 0) {
                    basisByBitLength.put(row.bitLength(), row);
                }
            }
        }

        assertThat(unknownBitCount - basisByBitLength.size()).isGreaterThanOrEqualTo(128);
    }

    @Test
    void oneVoteBeyondTheQuorumFindsTheSeedThatOnlyItsSendersOwnSignatureAccepts() {
        Shard shard = new Shard(45);
        int[] arrivals = drawSubset(shard.voters, shard.quorum + 1).toArray();
        int liar = arrivals[0];
        int framed = arrivals[5];
        Bytes falseSeed = drawBytes(EscrowCommit.SEED_LENGTH);
        EscrowedSignature framing = shard.code.encrypt(
                shard.signatures.get(liar),
                shard.voters,
                voter -> shard.code.selectPad(
                        voter == liar || voter == framed ? shard.code.expandSeed(falseSeed) : shard.getPads(voter),
                        liar));
        EscrowVotes votes = new EscrowVotes(shard.code, shard.quorum);
        votes.add(liar, new EscrowCommit(BLOCK, falseSeed, framing));
        for (int index = 1; index < arrivals.length; index++) {
            int voter = arrivals[index];
            votes.add(voter, new EscrowCommit(BLOCK, shard.seeds.get(voter), shard.escrowed.get(voter)));
        }

        assertThat(votes.decrypt(arrivals[9])).isEmpty();
        assertThat(votes.findFalseSeed()).isEqualTo(framed);
        assertThat(votes.decrypt(framed)).containsOnlyKeys(liar);
        assertThat(votes.findFalseSeed()).isEqualTo(liar);
        assertThat(votes.decrypt(liar))
                .hasSize(shard.quorum)
                .allSatisfy((signer, signature) -> assertThat(signature).isEqualTo(shard.signatures.get(signer)));
    }

    private MemberSet drawSubset(MemberSet members, int size) {
        List<Integer> shuffled = new ArrayList<>();
        members.forEach(shuffled::add);
        Collections.shuffle(shuffled, random);
        return MemberSet.of(
                shuffled.stream().limit(size).mapToInt(Integer::intValue).toArray());
    }

    private Bytes drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }
}

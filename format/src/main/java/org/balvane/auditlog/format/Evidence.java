package org.balvane.auditlog.format;

/** Two headers that one leader signed in one term and that cannot lie on one chain. It bans the member in all shards. */
public record Evidence(SignedHeader first, SignedHeader second) implements ControlRecord {
    public static Evidence readFrom(Decoder decoder) {
        return new Evidence(SignedHeader.readFrom(decoder), SignedHeader.readFrom(decoder));
    }

    /** Returns whether an honest leader could not have signed both headers. */
    public static boolean isConflict(BlockHeader first, BlockHeader second) {
        if (!first.origin().equals(second.origin())
                || first.epoch() != second.epoch()
                || first.term() != second.term()
                || first.leader() != second.leader()) {
            return false;
        }
        BlockHeader lower = first.height() <= second.height() ? first : second;
        BlockHeader higher = first.height() <= second.height() ? second : first;
        if (lower.height() == higher.height()) {
            return !lower.equals(higher);
        }
        return !lower.leadership().equals(higher.leadership())
                || lower.handover() != Handover.NONE
                || (higher.height() == lower.height() + 1
                        && !higher.parentHash().equals(lower.computeHash()));
    }

    public int getAccused() {
        return first.header().leader();
    }

    public int getEpoch() {
        return first.header().epoch();
    }

    /** Returns the name that the accused member had when it signed. Requires that {@code chain} has reached that epoch. */
    public String getAccusedName(ConfigurationChain chain) {
        return chain.getConfiguration(getEpoch()).members().get(getAccused()).name();
    }

    /** Verifies the proof, which may come from any shard and epoch of {@code chain}. */
    public void verify(ConfigurationChain chain) throws VerificationException {
        if (!isConflict(first.header(), second.header())) {
            throw new VerificationException("the two headers do not conflict");
        }
        Committee committee = chain.findCommittee(first.header().origin(), getEpoch());
        if (!first.isAuthentic(committee) || !second.isAuthentic(committee)) {
            throw new VerificationException("a header lacks a valid signature of member " + getAccused());
        }
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(first).write(second);
    }
}

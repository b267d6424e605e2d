package org.balvane.auditlog.node.history;

import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.balvane.auditlog.storage.BlockSink;

/** Applies blocks to a ledger state without storing them. */
final class LedgerReplay implements BlockSink {
    private LedgerState state;
    private LedgerState certifiedState;

    LedgerReplay(LedgerState start) {
        state = start;
        certifiedState = start;
    }

    LedgerState getCertifiedState() {
        return certifiedState;
    }

    @Override
    public void appendBlock(Block block) throws VerificationException {
        if (!block.isPayloadIntact()) {
            throw new VerificationException(
                    "the payload at height " + block.header().height() + " is altered");
        }
        state = state.apply(block, Validation.TRUSTED);
    }

    @Override
    public void appendCheckpoint(CertifiedHeader certified) throws VerificationException {
        if (!state.getHeader().equals(certified.header())) {
            throw new VerificationException(
                    "the blocks do not lead to height " + certified.header().height());
        }
        certifiedState = state;
    }

    @Override
    public void discardUncertifiedBlocks() {
        state = certifiedState;
    }
}

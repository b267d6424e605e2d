package org.balvane.auditlog.storage;

import java.io.IOException;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.VerificationException;

/** Receives untrusted blocks, and checks that they form one hash chain. The caller checks signatures. */
public interface BlockSink {
    void appendBlock(Block block) throws IOException, VerificationException;

    /** Takes a verified checkpoint, and throws unless it is that of the block appended last. */
    void appendCheckpoint(CertifiedHeader certified) throws IOException, VerificationException;

    /** Removes the blocks after the newest checkpoint, so that another source can supply them. */
    void discardUncertifiedBlocks() throws IOException;
}

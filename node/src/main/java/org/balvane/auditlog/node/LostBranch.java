package org.balvane.auditlog.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.balvane.auditlog.custody.CatalogRebuilder;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.storage.LostBranchFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a branch that a disaster recovery has lost out of a node's log, once {@link LostBranchFiles#startMove} has ordered that. */
public final class LostBranch {
    private static final Logger LOG = LoggerFactory.getLogger(LostBranch.class);

    private LostBranch() {}

    /** The catalog of coded ranges moves too. The range files move once the restored catalog contradicts them. */
    public static void finishMove(Path dataDirectory, ConfigurationChain chain, int shard) throws IOException {
        Path target = new LostBranchFiles(dataDirectory)
                .finishMove(chain, shard, List.of(CatalogRebuilder.getCatalogFile(dataDirectory)));
        if (target != null) {
            LOG.warn(
                    "Moved the segments that reach beyond the point of a disaster recovery to {}, which may be the only copy of lost blocks."
                            + " The node catches up as after a lost disk",
                    target);
        }
    }
}

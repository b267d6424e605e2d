package org.balvane.auditlog.transport.mesh;

import org.jspecify.annotations.Nullable;

/**
 * How a node joins the network.
 *
 * @param listenAddress the {@code host:port} to bind; null binds the node's address in the configuration
 * @param useDatagrams whether votes, chunks and forwarded bundles travel over UDP to the peers that it reaches. Under
 *     packet loss this halves the p99 of an append (journal/datagram-path.md); turn it off only to compare, since a
 *     node falls back to TCP by itself
 */
public record MeshSettings(@Nullable String listenAddress, boolean useDatagrams) {
    public static final MeshSettings DEFAULT = new MeshSettings(null, true);
}

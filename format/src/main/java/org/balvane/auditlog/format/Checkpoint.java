package org.balvane.auditlog.format;

/** The state of a shard's tree after one committed block. Nodes sign its text, a C2SP checkpoint. */
public record Checkpoint(Origin origin, long treeSize, Hash treeRoot, int epoch, long height, Hash headerHash)
        implements Encodable {
    public static Checkpoint readFrom(Decoder decoder) {
        return new Checkpoint(
                Origin.readFrom(decoder),
                decoder.readU64(),
                decoder.readHash(),
                decoder.readU32(),
                decoder.readU64(),
                decoder.readHash());
    }

    /** Returns the origin, size and root lines and one extension line, each ending in a newline. */
    public String toText() {
        return origin + "\n" + treeSize + "\n" + treeRoot.toBytes().toBase64() + "\nblock/v" + Domain.FORMAT_VERSION
                + " " + epoch + " " + height + " " + headerHash.toBytes().toBase64() + "\n";
    }

    public Bytes getSignedMessage() {
        return Bytes.fromUtf8(toText());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(origin)
                .writeI64(treeSize)
                .write(treeRoot)
                .writeU32(epoch)
                .writeI64(height)
                .write(headerHash);
    }
}

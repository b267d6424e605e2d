package org.balvane.auditlog.format;

/** A value with one canonical binary encoding. By convention a static {@code readFrom(Decoder)} is its inverse. */
public interface Encodable {
    void writeTo(Encoder encoder);

    default Bytes encode() {
        return new Encoder().write(this).toBytes();
    }
}

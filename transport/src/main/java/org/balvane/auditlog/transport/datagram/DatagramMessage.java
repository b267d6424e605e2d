package org.balvane.auditlog.transport.datagram;

import org.balvane.auditlog.format.Bytes;

/** One message of a batch, encoded as a channel byte, a 24-bit length and the body. */
public record DatagramMessage(int channel, Bytes body, Protection protection) {
    static final int HEADER_LENGTH = 4;

    public int getEncodedLength() {
        return HEADER_LENGTH + body.length();
    }
}

package org.balvane.auditlog.testkit.simulator.resources;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;

/** A message and its encoding, which all recipients share. */
public record EncodedMessage(Message message, Bytes body) {
    String getType() {
        return message.getClass().getSimpleName();
    }
}

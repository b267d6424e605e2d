package org.balvane.auditlog.testkit.simulator;

import org.balvane.auditlog.consensus.message.Message;

/** Shortens a message's {@code toString} for a trace. */
final class MessageText {
    private static final int MAX_LENGTH = 300;

    private MessageText() {}

    static String format(Message message) {
        String text = message.toString()
                .replaceAll("([0-9a-f]{4})[0-9a-f]{28,}", "$1")
                .replaceAll(
                        "((origin|bootId|nonce|treeRoot)=[^,\\]]+|(signature=)?Signature\\[[^]]*]|(block=)?BlockId|header=\\w+),? ?",
                        "");
        return text.substring(0, Math.min(text.length(), MAX_LENGTH));
    }
}

package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.function.Supplier;
import org.balvane.auditlog.client.ObjectPool;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;

/** Formats receipts as JSON Lines, sharing the formatted checkpoints among requests. Thread-safe. */
public final class ReceiptWriter {
    private final ObjectPool<ReceiptJson> formatters = new ObjectPool<>(ReceiptJson::new);
    private final Supplier<ConfigurationChain> configurations;

    public ReceiptWriter(Supplier<ConfigurationChain> configurations) {
        this.configurations = configurations;
    }

    String format(Receipt receipt) {
        return formatLine(receipt).toString(StandardCharsets.UTF_8).strip();
    }

    Reply createReply(HttpResponseStatus status, String contentType, Iterator<Receipt> receipts) {
        return Reply.create(status, contentType, output -> {
            while (receipts.hasNext()) {
                formatLine(receipts.next()).writeTo(output);
            }
        });
    }

    private ByteArrayOutputStream formatLine(Receipt receipt) {
        return formatters.apply(json -> {
            ByteArrayOutputStream line = new ByteArrayOutputStream(6 * 1024);
            try {
                json.write(receipt, configurations.get(), line);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return line;
        });
    }
}

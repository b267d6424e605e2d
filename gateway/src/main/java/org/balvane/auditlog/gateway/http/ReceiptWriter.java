package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.function.Supplier;
import org.balvane.auditlog.client.ObjectPool;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.json.GenesisFile;
import org.balvane.auditlog.format.receipt.Receipt;
import org.balvane.auditlog.format.receipt.ReceiptJson;

/** Formats receipts as JSON Lines, sharing the formatted checkpoints among requests. Thread-safe. */
public final class ReceiptWriter {
    private final ObjectPool<ReceiptJson> formatters = new ObjectPool<>(ReceiptJson::new);
    private final Supplier<ConfigurationChain> configurations;

    public ReceiptWriter(Supplier<ConfigurationChain> configurations) {
        this.configurations = configurations;
    }

    void writeLine(Receipt receipt, OutputStream output) {
        formatters.apply(json -> {
            try {
                json.write(receipt, configurations.get(), output);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return json;
        });
    }

    /** Returns the JSON object of {@code receipt}, without a newline. */
    String formatJson(Receipt receipt) {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        writeLine(receipt, line);
        return line.toString(StandardCharsets.UTF_8).strip();
    }

    /** Returns a configurations.json with the epoch of every receipt so far. */
    Reply createConfigurationsReply() {
        return Reply.createText(HttpResponseStatus.OK, Reply.JSON, GenesisFile.formatSuccessors(configurations.get()));
    }

    Reply createReply(HttpResponseStatus status, Receipt receipt) {
        return Reply.create(status, Reply.JSON, output -> writeLine(receipt, output));
    }

    Reply createListReply(Iterator<Receipt> receipts) {
        return Reply.createStreamed(Reply.NDJSON, output -> {
            ReceiptJson json = new ReceiptJson();
            while (receipts.hasNext()) {
                json.write(receipts.next(), configurations.get(), output);
            }
        });
    }
}

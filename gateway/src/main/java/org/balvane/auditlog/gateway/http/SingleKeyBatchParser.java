package org.balvane.auditlog.gateway.http;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import tools.jackson.databind.JsonNode;

/** Splits a batch by the rules of {@link ParserVersion#SINGLE_KEY}. */
final class SingleKeyBatchParser {
    private SingleKeyBatchParser() {}

    static List<KeyedRecord> parseRecords(Call call) {
        Bytes body = call.decodeBody();
        String pointer = call.findParameter("key_pointer");
        boolean isJson = !call.getMediaType().startsWith("text/");
        RecordReader reader = call.getMediaType().equals("text/csv")
                ? BatchSplitter.createReader(maskSeparators(body), RecordFormat.CSV)
                : BatchSplitter.createReader(body, RecordFormat.LINES);
        List<KeyedRecord> records = new ArrayList<>();
        for (InputRecord line = BatchSplitter.readLine(reader); line != null; line = BatchSplitter.readLine(reader)) {
            FormatException.checkRange("record count", records.size(), 0, Batch.MAX_ENTRY_COUNT);
            Bytes data = body.slice((int) line.offset(), line.requireData().length());
            Bytes key = call.getDefaultKey();
            if (isJson) {
                JsonNode value = JsonRecords.parse(data);
                if (value.isMissingNode()) {
                    continue;
                }
                if (pointer != null
                        && value.at(pointer).isValueNode()
                        && !value.at(pointer).isNull()) {
                    key = Bytes.fromUtf8(value.at(pointer).asString());
                }
            }
            records.add(KeyedRecord.create(data, List.of(), key, null));
        }
        return records;
    }

    private static Bytes maskSeparators(Bytes body) {
        byte[] masked = body.toByteArray();
        for (int i = 0; i < masked.length; i++) {
            if (masked[i] == ';' || masked[i] == '\t') {
                masked[i] = ' ';
            }
        }
        return Bytes.wrap(masked);
    }
}

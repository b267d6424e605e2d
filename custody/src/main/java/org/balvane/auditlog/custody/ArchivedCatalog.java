package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeSeries;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.Disk;

/**
 * The statements of a shard's coded ranges in an archive, in files of 4,096. A node needs all of them, also those whose blocks have expired,
 * so after the loss of every disk no other copy may exist. They hold no entry.
 */
public record ArchivedCatalog(Archive archive, int shard) {
    private static final int FILE_STATEMENT_COUNT = 4096;

    /** Adds the statements of a node that the archive lacks. It stops at a damaged one, which the node repairs. */
    public void uploadFrom(Path dataDirectory) throws IOException {
        CustodyCatalog catalog = openCatalog(dataDirectory);
        long count = catalog.getSeries().getCount();
        Map<String, Long> sizesByKey = count == 0 ? Map.of() : listSizes();
        for (long first = 0; first < count; first += FILE_STATEMENT_COUNT) {
            long end = Math.min(count, first + FILE_STATEMENT_COUNT);
            if (sizesByKey.getOrDefault(getKey(first), 0L) < (end - first) * Custody.LENGTH) {
                Encoder statements = new Encoder();
                try {
                    for (long number = first; number < end; number++) {
                        statements.write(catalog.read(number));
                    }
                } catch (FormatException _) {
                    return;
                }
                archive.writeFile(getKey(first), statements.toBytes().toByteArray());
            }
        }
    }

    /** Copies the files that {@code target} lacks or has shorter. */
    public void copyTo(Archive target) throws IOException {
        Map<String, Long> sourceSizes = listSizes();
        Map<String, Long> targetSizes = new ArchivedCatalog(target, shard).listSizes();
        for (long first = 0; sourceSizes.containsKey(getKey(first)); first += FILE_STATEMENT_COUNT) {
            if (targetSizes.getOrDefault(getKey(first), 0L) < sourceSizes.getOrDefault(getKey(first), 0L)) {
                target.writeFile(getKey(first), readFile(first));
            }
        }
    }

    /** Gives a node without a catalog the statements of the verified {@code series}. It changes nothing unless the archive has exactly those. */
    public void restoreTo(Path dataDirectory, RangeSeries series) throws IOException {
        CustodyCatalog catalog = openCatalog(dataDirectory);
        RangeSeries archived = RangeSeries.EMPTY;
        try {
            for (long first = 0; first < series.getCount(); first += FILE_STATEMENT_COUNT) {
                for (Custody custody : readStatements(first, series.getCount())) {
                    archived = archived.append(custody.range(), custody);
                }
            }
        } catch (NoSuchFileException | FormatException _) {
            return;
        }
        if (archived.equals(series) && catalog.getSeries().getCount() == 0) {
            for (long first = 0; first < series.getCount(); first += FILE_STATEMENT_COUNT) {
                catalog.append(readStatements(first, series.getCount()));
            }
        }
    }

    private List<Custody> readStatements(long firstNumber, long endNumber) throws IOException {
        Decoder decoder = new Decoder(Bytes.wrap(readFile(firstNumber)));
        List<Custody> statements = new ArrayList<>();
        while (statements.size() < Math.min(FILE_STATEMENT_COUNT, endNumber - firstNumber)) {
            statements.add(Custody.readFrom(decoder));
        }
        return statements;
    }

    private byte[] readFile(long firstNumber) throws IOException {
        try (InputStream content = archive.openStream(getKey(firstNumber))) {
            return content.readNBytes(FILE_STATEMENT_COUNT * Custody.LENGTH);
        }
    }

    private Map<String, Long> listSizes() throws IOException {
        Map<String, Long> sizesByKey = new HashMap<>();
        archive.listFiles(getPrefix()).forEach(file -> sizesByKey.put(file.key(), file.size()));
        return sizesByKey;
    }

    private String getPrefix() {
        return Archive.getPrefix(shard) + "catalog/";
    }

    private String getKey(long firstNumber) {
        return getPrefix() + String.format(Locale.ROOT, "%09d.statements", firstNumber);
    }

    private static CustodyCatalog openCatalog(Path dataDirectory) throws IOException {
        return new CustodyCatalog(new Disk(), CodedLayout.of(dataDirectory).getCatalog());
    }
}

package org.balvane.auditlog.cli.verify;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.balvane.auditlog.audit.LineChunks;
import org.balvane.auditlog.audit.ReceiptVerifier;
import org.balvane.auditlog.client.input.PrintableText;
import org.balvane.auditlog.client.seal.Disclosure;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.UnknownEpochException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.receipt.Receipt;

/** Verifies a file of disclosures as a stream. It keeps only their entries, since none may be printed before the last line is verified. */
final class DisclosureFile {
    /** An entry twice and the most headers take under 3 MiB. The rest is for the configurations. */
    private static final int MAX_LINE_BYTES = 32 << 20;

    /** The original bytes of an entry, and what its disclosure proves about them. */
    record Content(Bytes data, String description) {}

    private final Path file;
    private ConfigurationChain chain;

    private DisclosureFile(Path file, ConfigurationChain chain) {
        this.file = file;
        this.chain = chain;
    }

    static List<Content> verifyFile(Path file, ConfigurationChain chain) throws IOException, VerificationException {
        if (Files.isDirectory(file)) {
            throw new FormatException(file + " is a directory; expected a file");
        }
        List<Content> contents = new DisclosureFile(file, chain).verifyLines();
        if (contents.isEmpty()) {
            throw new FormatException("found no disclosure in " + file);
        }
        return contents;
    }

    private List<Content> verifyLines() throws IOException, VerificationException {
        List<Content> contents = new ArrayList<>();
        long lineNumber = 0;
        try (InputStream input = Files.newInputStream(file);
                ReceiptVerifier receipts = new ReceiptVerifier(chain)) {
            Iterator<Bytes> chunks =
                    LineChunks.stream(input, file, MAX_LINE_BYTES).iterator();
            while (chunks.hasNext()) {
                for (Bytes line : LineChunks.splitLines(chunks.next())) {
                    lineNumber++;
                    if (line.length() > 0) {
                        Disclosure disclosure = verifyLine(line, lineNumber);
                        receipts.compareReceipt(disclosure.receipt(), file, lineNumber);
                        contents.add(new Content(disclosure.entry().data().copy(), describeDisclosure(disclosure)));
                    }
                }
            }
        }
        return contents;
    }

    private Disclosure verifyLine(Bytes line, long lineNumber) throws VerificationException {
        String location = file + ":" + lineNumber + ": ";
        try {
            chain = Disclosure.extendChain(line, chain);
            return Disclosure.verify(line, chain);
        } catch (UnknownEpochException e) {
            throw new UnknownEpochException(location + e.getMessage());
        } catch (VerificationException e) {
            throw new VerificationException(location + e.getMessage(), e);
        } catch (FormatException e) {
            throw new FormatException(location + e.getMessage(), e);
        }
    }

    private static String describeDisclosure(Disclosure disclosure) {
        Entry entry = disclosure.entry();
        Disclosure.Details details = disclosure.details();
        Receipt receipt = disclosure.receipt();
        return "these " + entry.data().length() + " bytes are entry " + receipt.index() + " of shard "
                + receipt.getShard()
                + (disclosure.isAuthorVerified() ? ", from member " : ", appended by member ")
                + receipt.leaf().producer().member()
                + (details == null ? "" : " (" + details.memberName() + "), at log time " + details.time())
                + ", with routing key " + PrintableText.formatQuoted(entry.key())
                + (disclosure.isAuthorVerified() ? "" : "; author unverified, because seal version 1 names none");
    }
}

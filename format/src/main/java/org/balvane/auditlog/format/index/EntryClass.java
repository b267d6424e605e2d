package org.balvane.auditlog.format.index;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;

/**
 * What an entry's routing key says about its content, which decides whether a lookup of another key may skip it. A sealed entry
 * declares its class. That of a plaintext entry is {@link #classifyRecord}. Nodes compare their indexes and sealers repeat their bytes
 * across releases, so these rules are a format.
 */
public enum EntryClass {
    /** Only the content tells whom it concerns. */
    UNDECLARED,
    /** A well-formed audit event that its writer has stored, or referred to, under the key of each of its patients. */
    EVENT,
    /** No audit event, under a patient's key. */
    PATIENT_RECORD,
    /** No audit event, under a key of another form that its writer stated. */
    KEYED_RECORD,
    /** No audit event, under the name of its source or sender. */
    SOURCE_RECORD;

    private static final Pattern ESCAPED_LETTER = Pattern.compile("\\\\u00[4-7]");
    private static final Pattern PATIENT_REFERENCE = Pattern.compile("Patient/[^/?#|]+");

    /** Returns the class that follows from the bytes of an unsealed {@code entry}, without parsing them. */
    public static EntryClass classifyRecord(Entry entry) {
        EntryClass keyClass = classifyKey(entry.key());
        return keyClass == UNDECLARED || mayHoldEvent(decodeLatin1(entry.data())) ? UNDECLARED : keyClass;
    }

    /** Returns {@link #EVENT}, unless {@code key} is not in its normal form. */
    public static EntryClass classifyEvent(Bytes key) {
        return classifyKey(key) == UNDECLARED ? UNDECLARED : EVENT;
    }

    /** Like {@link #classifyRecord}, for an entry whose key is the name of its source or sender. */
    public static EntryClass classifySourceRecord(Entry entry) {
        EntryClass recordClass = classifyRecord(entry);
        return recordClass == KEYED_RECORD ? SOURCE_RECORD : recordClass;
    }

    /** Returns false only if {@code text} holds no audit event, however malformed. */
    public static boolean mayHoldEvent(String text) {
        return (text.contains("Audit") && (text.contains("AuditEvent") || text.contains("AuditMessage")))
                || (text.contains("\\u00") && ESCAPED_LETTER.matcher(text).find());
    }

    /** A notice's key, a patient's URL and an HL7 identifier concern the lookups of other keys, so they are undeclared. */
    private static EntryClass classifyKey(Bytes key) {
        String text = decodeLatin1(key);
        if (text.startsWith("auditlog:") || text.contains("^")) {
            return UNDECLARED;
        }
        if (text.contains("Patient/")) {
            return PATIENT_REFERENCE.matcher(text).matches() ? PATIENT_RECORD : UNDECLARED;
        }
        return text.startsWith("urn:") || text.contains("|") ? PATIENT_RECORD : KEYED_RECORD;
    }

    private static String decodeLatin1(Bytes bytes) {
        return new String(bytes.array(), bytes.offset(), bytes.length(), StandardCharsets.ISO_8859_1);
    }
}

package org.balvane.auditlog.format.index;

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
    /** A well-formed audit event that its writer has stored under the key of each of its patients, whole or as a reference, or such a reference. */
    EVENT,
    /** No audit event, under a patient's key or in a gateway's access log, so it concerns no lookup of another key. */
    PATIENT_RECORD,
    /** No audit event, under a key of another form that its writer stated. */
    KEYED_RECORD,
    /** No audit event, under the name of its source or sender. */
    SOURCE_RECORD;

    private static final Pattern ESCAPED_LETTER = Pattern.compile("\\\\u00[4-7]");
    private static final Bytes RESERVED_PREFIX = Bytes.fromUtf8("auditlog:");
    private static final Bytes ACCESS_KEY = Bytes.fromUtf8("auditlog:access");
    private static final Bytes PATIENT_PREFIX = Bytes.fromUtf8("Patient/");
    private static final Bytes URN_PREFIX = Bytes.fromUtf8("urn:");

    /** Returns the class that follows from the bytes of an unsealed {@code entry}, without parsing them. */
    public static EntryClass classifyRecord(Entry entry) {
        EntryClass keyClass = classifyKey(entry.key());
        return keyClass == UNDECLARED || MarkerSearch.hasMarker(entry.data()) ? UNDECLARED : keyClass;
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

    /** Returns whether {@code key} has the form of those under which a gateway appends its own notices. */
    public static boolean isReservedKey(Bytes key) {
        return key.startsWith(RESERVED_PREFIX);
    }

    /** Like {@link #mayHoldEvent(String)}, without a copy of {@code data}. */
    public static boolean mayHoldEvent(Bytes data) {
        return MarkerSearch.hasMarker(data);
    }

    /** Returns false only if {@code text} holds no audit event, however malformed. */
    public static boolean mayHoldEvent(String text) {
        return text.contains("AuditEvent")
                || text.contains("AuditMessage")
                || (text.contains("\\u00") && ESCAPED_LETTER.matcher(text).find());
    }

    /** A notice's key, a patient's URL and an HL7 identifier concern the lookups of other keys, so they are undeclared. */
    private static EntryClass classifyKey(Bytes key) {
        if (isReservedKey(key)) {
            return key.equals(ACCESS_KEY) ? PATIENT_RECORD : UNDECLARED;
        }
        boolean isReference = key.startsWith(PATIENT_PREFIX);
        boolean hasSystem = false;
        for (int offset = isReference ? PATIENT_PREFIX.length() : 0; offset < key.length(); offset++) {
            byte value = key.array()[key.offset() + offset];
            boolean endsId = value == '/' || value == '?' || value == '#' || value == '|';
            if (value == '^'
                    || (isReference && endsId)
                    || (value == 'P' && key.slice(offset, key.length() - offset).startsWith(PATIENT_PREFIX))) {
                return UNDECLARED;
            }
            hasSystem |= value == '|';
        }
        return isReference || hasSystem || key.startsWith(URN_PREFIX) ? PATIENT_RECORD : KEYED_RECORD;
    }
}

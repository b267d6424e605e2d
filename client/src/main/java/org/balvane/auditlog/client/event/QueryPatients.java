package org.balvane.auditlog.client.event;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Finds the patients that an audited query selects by id: in a FHIR search, an HL7 version 2 or 3 query, an XDS stored query or a
 * DICOM data set. A search by name or other demographics names no patient.
 */
final class QueryPatients {
    private static final Pattern HTTP_REQUEST_LINE = Pattern.compile("^(?:[A-Z]++ ++)?(.*?)(?: HTTP/[0-9.]++)?$");
    private static final Pattern HTTP_BODY_SEPARATOR = Pattern.compile("\\r?\\n\\r?\\n");

    /** The groups are QPD-3, which has the parameters, and QRD-8, a person whose ninth component is the authority. */
    private static final Pattern QUERY_SEGMENT =
            Pattern.compile("(?m)^(?:QPD(?:\\|[^|]*+){2}\\|([^|\\r\\n]*+)|QRD(?:\\|[^|]*+){7}\\|([^|\\r\\n]*+))");

    /** A GraphQL query also starts with a brace. */
    private static final Pattern JSON_START = Pattern.compile("\\s*+\\{\\s*+\"");

    private static final Pattern QUOTED_VALUE = Pattern.compile("'([^']++)'");

    /** The little-endian tags (0010,0020) and (0010,0021). */
    private static final String DICOM_PATIENT_ID = "\020\0 \0";

    private static final String DICOM_ISSUER = "\020\0!\0";
    private static final int DICOM_HEADER_LENGTH = 8;

    private QueryPatients() {}

    static void addPatients(Bytes encoded, PatientSet patients) {
        String query =
                DecodedText.decodeCharacters(encoded).replace("\uFEFF", "").strip();
        Matcher segment = QUERY_SEGMENT.matcher(query);
        if (query.contains("\0")) {
            addDicomPatient(new String(encoded.toByteArray(), StandardCharsets.ISO_8859_1), patients);
        } else if (query.startsWith("<")) {
            addXmlPatients(query, patients);
        } else if (JSON_START.matcher(query).lookingAt()) {
            addJsonPatients(query, patients);
        } else if (segment.find()) {
            addHl7Patients(segment, patients);
        } else {
            addHttpPatients(query, patients);
        }
    }

    /** {@code request} is a URL, its parameters alone, or a whole HTTP request, whose body may have further parameters. */
    private static void addHttpPatients(String request, PatientSet patients) {
        String url = HTTP_REQUEST_LINE
                .matcher(request.lines().findFirst().orElse(""))
                .replaceFirst("$1");
        String[] headAndBody = HTTP_BODY_SEPARATOR.split(request, 2);
        if (headAndBody.length == 2 && JSON_START.matcher(headAndBody[1]).lookingAt()) {
            addJsonPatients(headAndBody[1], patients);
        } else if (headAndBody.length == 2) {
            url += (url.contains("?") ? "&" : "?") + headAndBody[1].strip();
        }
        FhirUrls.addRequestUrl(url, patients);
    }

    /** QPD-3 is the CX identifier of a PIX query, or the {@code @FIELD^VALUE} pairs of a demographics query. */
    private static void addHl7Patients(Matcher segment, PatientSet patients) {
        String parameters = segment.group(1);
        if (parameters == null) {
            for (String person : segment.group(2).split("~", -1)) {
                String[] components = person.split("\\^", -1);
                if (!components[0].isEmpty()) {
                    patients.addIdentifier(Hl7Identifiers.convertToKey(
                            components[0] + "^^^" + (components.length > 8 ? components[8] : "")));
                }
            }
            return;
        }
        if (!parameters.startsWith("@")) {
            Hl7Identifiers.convertToKeys(parameters).forEach(patients::addIdentifier);
            return;
        }
        Map<String, String> fields = new HashMap<>();
        for (String pair : parameters.split("~", -1)) {
            String[] nameAndValue = pair.split("\\^", 2);
            if (nameAndValue.length == 2 && !nameAndValue[1].isEmpty()) {
                fields.put(nameAndValue[0], nameAndValue[1]);
            }
        }
        addExactIdentifier(
                fields.getOrDefault("@PID.3.4.2", fields.get("@PID.3.4.1")), fields.get("@PID.3.1"), patients);
    }

    /** {@code body} is the Parameters of an operation, or a Bundle of requests. Other JSON names no patient. */
    private static void addJsonPatients(String body, PatientSet patients) {
        Bytes data = Bytes.fromUtf8(body);
        try {
            FormatException.checkRange("query length in bytes", data.length(), 0, Limits.MAX_ENTRY_BYTES);
            FhirResource.readQuery(data, patients);
        } catch (FormatException _) {
            patients.markIncomplete();
        }
    }

    private static void addXmlPatients(String query, PatientSet patients) {
        try {
            XMLStreamReader reader = XmlReaders.createReader(query);
            // The depth of the open element that holds patient identifiers, or 0.
            int parameterDepth = 0;
            for (int depth = 0; reader.hasNext(); ) {
                int event = reader.next();
                if (event == XMLStreamConstants.END_ELEMENT && depth-- == parameterDepth) {
                    parameterDepth = 0;
                } else if (event == XMLStreamConstants.START_ELEMENT) {
                    String name = XmlReaders.getElementName(reader);
                    if (parameterDepth > 0 && name.equals("Value")) {
                        addSlotValue(reader.getElementText().strip(), patients);
                        continue;
                    }
                    depth++;
                    if (parameterDepth > 0 && name.equals("value")) {
                        addExactIdentifier(
                                XmlReaders.getAttribute(reader, "root"),
                                XmlReaders.getAttribute(reader, "extension"),
                                patients);
                    } else if (name.equals("patientIdentifier")
                            || name.equals("livingSubjectId")
                            || (name.equals("Slot")
                                    && XmlReaders.getAttribute(reader, "name").endsWith("PatientId"))) {
                        parameterDepth = depth;
                    }
                }
            }
        } catch (XMLStreamException _) {
            patients.markIncomplete();
        }
    }

    /** {@code value} is a CX identifier, or a list of quoted ones. */
    private static void addSlotValue(String value, PatientSet patients) {
        if (value.contains("'")) {
            QUOTED_VALUE.matcher(value).results().forEach(match -> addSlotValue(match.group(1), patients));
        } else {
            Hl7Identifiers.convertToKeys(value).forEach(patients::addIdentifier);
        }
    }

    private static void addDicomPatient(String dataSet, PatientSet patients) {
        addExactIdentifier(findDicomValue(dataSet, DICOM_ISSUER), findDicomValue(dataSet, DICOM_PATIENT_ID), patients);
    }

    /** Returns the value of a long string (LO), whose length is under 256, with an explicit or implicit value representation. */
    private static @Nullable String findDicomValue(String dataSet, String tag) {
        int index = dataSet.indexOf(tag);
        int start = index + DICOM_HEADER_LENGTH;
        if (index < 0 || start > dataSet.length()) {
            return null;
        }
        int length = dataSet.charAt(index + (dataSet.startsWith("LO", index + 4) ? 6 : 4));
        return dataSet.substring(start, Math.min(start + length, dataSet.length()))
                .trim();
    }

    private static void addExactIdentifier(@Nullable String authority, @Nullable String value, PatientSet patients) {
        if (value != null && !value.isEmpty() && !value.contains("*") && !value.contains("?")) {
            patients.addIdentifier(Hl7Identifiers.createKey(authority, value));
        }
    }
}

package org.balvane.auditlog.client.event;

import java.util.List;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.balvane.auditlog.format.Bytes;
import org.jspecify.annotations.Nullable;

/** Reads one AuditMessage of RFC 3881 or DICOM PS3.15, the format of IHE ATNA. */
final class AtnaReader {
    /** How rsyslog forwards a tab, line feed or carriage return. */
    private static final Pattern ESCAPED_WHITESPACE = Pattern.compile("(?<!&)#01[125]");

    private static final String PERSON_TYPE = "1";
    private static final String PATIENT_ROLE = "1";
    private static final String PATIENT_NUMBER_ID_TYPE = "2";

    private final PatientSet patients;
    private final DecodedText decodedText = new DecodedText();
    private @Nullable TimeSpan time;

    /** The id of the current participant object, if it is a person without a role. */
    private String personId = "";

    private AtnaReader(ExtractionBudget budget) {
        patients = new PatientSet(budget, null);
    }

    /** A malformed {@code message} gives the patients before its first error. */
    static AuditEvent readEvent(Bytes message, ExtractionBudget budget) {
        AtnaReader atna = new AtnaReader(budget);
        try {
            XMLStreamReader reader = createReader(message);
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT) {
                    atna.readElement(reader);
                }
            }
        } catch (XMLStreamException _) {
            budget.markIncomplete();
        }
        return new AuditEvent(
                List.of(message),
                message,
                List.of(),
                null,
                atna.time,
                atna.time,
                atna.patients.toList(),
                atna.decodedText.toString(),
                EventContext.NONE);
    }

    static XMLStreamReader createReader(Bytes message) throws XMLStreamException {
        return XmlReaders.createReader(ESCAPED_WHITESPACE
                .matcher(DecodedText.decodeCharacters(message))
                .replaceAll(" "));
    }

    private void readElement(XMLStreamReader reader) throws XMLStreamException {
        switch (XmlReaders.getElementName(reader)) {
            case "EventIdentification" -> time = TimeSpan.parse(XmlReaders.getAttribute(reader, "EventDateTime"));
            case "ParticipantObjectIdentification" -> readParticipantObject(reader);
            case "ParticipantObjectIDTypeCode" -> {
                if (XmlReaders.getAttribute(reader, "code").equals(PATIENT_NUMBER_ID_TYPE)
                        || XmlReaders.getAttribute(reader, "csd-code").equals(PATIENT_NUMBER_ID_TYPE)) {
                    Hl7Identifiers.convertToKeys(personId).forEach(patients::addIdentifier);
                }
            }
            case "ParticipantObjectQuery" ->
                QueryPatients.addPatients(decodedText.addBase64(reader.getElementText()), patients);
            case "ParticipantObjectDetail" -> decodedText.addBase64(XmlReaders.getAttribute(reader, "value"));
            default -> {}
        }
    }

    private void readParticipantObject(XMLStreamReader reader) {
        String id = XmlReaders.getAttribute(reader, "ParticipantObjectID");
        String role = XmlReaders.getAttribute(reader, "ParticipantObjectTypeCodeRole");
        personId = "";
        if (!id.contains("|") && !id.contains("^") && FhirUrls.addLiteralReference(id, null, patients)) {
            return;
        }
        if (role.equals(PATIENT_ROLE)) {
            Hl7Identifiers.convertToKeys(id).forEach(patients::addIdentifier);
        } else if (role.isEmpty()
                && XmlReaders.getAttribute(reader, "ParticipantObjectTypeCode").equals(PERSON_TYPE)) {
            personId = id;
        }
    }
}

package org.balvane.auditlog.client.event;

import java.util.Map;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.balvane.auditlog.format.Bytes;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Maps an ATNA AuditMessage to an AuditEvent of FHIR R4, by the DICOM mapping of that resource. */
final class AtnaConverter {
    private static final String TERMINOLOGY = "http://terminology.hl7.org/CodeSystem/";
    private static final Map<String, String> SYSTEMS_BY_NAME = Map.of(
            "DCM", "http://dicom.nema.org/resources/ontology/DCM", "IHE Transactions", "urn:ihe:event-type-code");

    private final XMLStreamReader reader;
    private final ObjectNode event = JsonNodeFactory.instance.objectNode().put("resourceType", "AuditEvent");
    /** The agent or entity whose children are being read. */
    private ObjectNode participant = JsonNodeFactory.instance.objectNode();

    private AtnaConverter(XMLStreamReader reader) {
        this.reader = reader;
    }

    static ObjectNode convertMessage(Bytes message) throws XMLStreamException {
        AtnaConverter converter = new AtnaConverter(AtnaReader.createReader(message));
        while (converter.reader.hasNext()) {
            if (converter.reader.next() == XMLStreamConstants.START_ELEMENT) {
                converter.convertElement();
            }
        }
        return converter.event;
    }

    private void convertElement() throws XMLStreamException {
        switch (XmlReaders.getElementName(reader)) {
            case "EventIdentification" -> {
                putText(event, "action", getAttribute("EventActionCode"));
                putText(event, "recorded", getAttribute("EventDateTime"));
                putText(event, "outcome", getAttribute("EventOutcomeIndicator"));
            }
            case "EventID" -> putCoding(event.putObject("type"));
            case "EventTypeCode" -> putCoding(event.withArrayProperty("subtype").addObject());
            case "EventOutcomeDescription" -> putText(event, "outcomeDesc", reader.getElementText());
            case "PurposeOfUse" -> addConcept(event, "purposeOfEvent");
            case "ActiveParticipant" -> convertAgent();
            case "RoleIDCode" -> addConcept(participant, "role");
            case "AuditSourceIdentification" -> {
                ObjectNode source = event.putObject("source");
                putText(source, "site", getAttribute("AuditEnterpriseSiteID"));
                putIdentifier(source, "observer", getAttribute("AuditSourceID"));
            }
            case "ParticipantObjectIdentification" -> convertEntity();
            case "ParticipantObjectName" -> putText(participant, "name", reader.getElementText());
            case "ParticipantObjectQuery" -> putText(participant, "query", reader.getElementText());
            case "ParticipantObjectDetail" -> {
                ObjectNode detail = participant.withArrayProperty("detail").addObject();
                putText(detail, "type", getAttribute("type"));
                putText(detail, "valueBase64Binary", getAttribute("value"));
            }
            default -> {}
        }
    }

    private void convertAgent() {
        participant = event.withArrayProperty("agent").addObject();
        putIdentifier(participant, "who", getAttribute("UserID"));
        putText(participant, "altId", getAttribute("AlternativeUserID"));
        putText(participant, "name", getAttribute("UserName"));
        // RFC 3881 makes true the default.
        participant.put("requestor", !getAttribute("UserIsRequestor").matches("false|0"));
        if (!getAttribute("NetworkAccessPointID").isEmpty()) {
            ObjectNode network = participant.putObject("network").put("address", getAttribute("NetworkAccessPointID"));
            putText(network, "type", getAttribute("NetworkAccessPointTypeCode"));
        }
    }

    private void convertEntity() {
        participant = event.withArrayProperty("entity").addObject();
        putIdentifier(participant, "what", Hl7Identifiers.convertToKey(getAttribute("ParticipantObjectID")));
        putCode("type", "audit-entity-type", getAttribute("ParticipantObjectTypeCode"));
        putCode("role", "object-role", getAttribute("ParticipantObjectTypeCodeRole"));
    }

    private void putCode(String property, String systemName, String code) {
        if (!code.isEmpty()) {
            participant
                    .putObject(property)
                    .put("system", TERMINOLOGY + systemName)
                    .put("code", code);
        }
    }

    private void addConcept(ObjectNode owner, String property) {
        putCoding(
                owner.withArrayProperty(property).addObject().putArray("coding").addObject());
    }

    /** DICOM and RFC 3881 name the attributes of a code differently. */
    private void putCoding(ObjectNode coding) {
        putText(coding, "system", SYSTEMS_BY_NAME.getOrDefault(getAttribute("codeSystemName"), ""));
        putText(coding, "code", getAttribute("code"));
        putText(coding, "code", getAttribute("csd-code"));
        putText(coding, "display", getAttribute("originalText"));
        putText(coding, "display", getAttribute("displayName"));
    }

    private static void putIdentifier(ObjectNode owner, String property, String key) {
        if (!key.isEmpty()) {
            int separatorIndex = key.indexOf('|');
            ObjectNode identifier = owner.putObject(property).putObject("identifier");
            putText(identifier, "system", key.substring(0, Math.max(separatorIndex, 0)));
            putText(identifier, "value", key.substring(separatorIndex + 1));
        }
    }

    /** FHIR forbids empty strings. */
    private static void putText(ObjectNode owner, String property, String text) {
        if (!text.isBlank()) {
            owner.put(property, text.strip());
        }
    }

    private String getAttribute(String name) {
        return XmlReaders.getAttribute(reader, name);
    }
}

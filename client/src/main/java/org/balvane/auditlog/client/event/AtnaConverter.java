package org.balvane.auditlog.client.event;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.balvane.auditlog.format.Bytes;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Maps an ATNA AuditMessage to an AuditEvent of FHIR R4, by the DICOM mapping of that resource. */
final class AtnaConverter {
    private static final String TERMINOLOGY = "http://terminology.hl7.org/CodeSystem/";
    private static final String EXTENSIONS = "http://hl7.org/fhir/StructureDefinition/";
    private static final Pattern OID = Pattern.compile("[0-2](?:\\.\\d++)++");
    private static final Map<String, String> SYSTEMS_BY_NAME = Map.of(
            "DCM", "http://dicom.nema.org/resources/ontology/DCM", "IHE Transactions", "urn:ihe:event-type-code");

    /** The elements of a participant object that R4 has only as extensions. */
    private static final Map<String, String> ATTRIBUTES_BY_EXTENSION =
            Map.of("MPPS", "UID", "Accession", "Number", "Instance", "UID", "StudyIDs", "UID");

    private final XMLStreamReader reader;
    private final ObjectNode event = JsonNodeFactory.instance.objectNode().put("resourceType", "AuditEvent");

    /** The latest of each kind. A child element sets only properties of its own kind of parent, wherever it occurs. */
    private ObjectNode agent = JsonNodeFactory.instance.objectNode();

    private ObjectNode entity = JsonNodeFactory.instance.objectNode();
    private boolean isInAgent;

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
            case "RoleIDCode" -> {
                if (isInAgent) {
                    addConcept(agent, "role");
                }
            }
            case "MediaType" -> putCoding(agent.putObject("media"));
            case "AuditSourceIdentification" -> convertSource();
            case "AuditSourceTypeCode" ->
                putCoding(event.withObjectProperty("source")
                        .withArrayProperty("type")
                        .addObject());
            case "ParticipantObjectIdentification" -> convertEntity();
            case "ParticipantObjectIDTypeCode" ->
                putCoding(entity.withObjectProperty("what")
                        .withObjectProperty("identifier")
                        .putObject("type")
                        .putArray("coding")
                        .addObject());
            case "ParticipantObjectName" -> putText(entity, "name", reader.getElementText());
            case "ParticipantObjectQuery" -> putText(entity, "query", reader.getElementText());
            case "ParticipantObjectDetail" -> {
                ObjectNode detail = entity.withArrayProperty("detail").addObject();
                putText(detail, "type", getAttribute("type"));
                putText(detail, "valueBase64Binary", getAttribute("value"));
            }
            case "ParticipantObjectDescription" -> convertDescription();
            default -> convertDicomElement();
        }
    }

    private void convertAgent() {
        isInAgent = true;
        agent = event.withArrayProperty("agent").addObject();
        putIdentifier(agent, "who", getAttribute("UserID"));
        putText(agent, "altId", getAttribute("AlternativeUserID"));
        putText(agent, "name", getAttribute("UserName"));
        // RFC 3881 makes true the default.
        agent.put("requestor", !getAttribute("UserIsRequestor").matches("false|0"));
        if (!getAttribute("NetworkAccessPointID").isEmpty()) {
            ObjectNode network = agent.putObject("network").put("address", getAttribute("NetworkAccessPointID"));
            putText(network, "type", getAttribute("NetworkAccessPointTypeCode"));
        }
    }

    private void convertSource() {
        isInAgent = false;
        ObjectNode source = event.withObjectProperty("source");
        putText(source, "site", getAttribute("AuditEnterpriseSiteID"));
        if (source.has("observer")) {
            addIdentifier(source.withObjectProperty("observer"), getAttribute("AuditSourceID"));
        } else {
            putIdentifier(source, "observer", getAttribute("AuditSourceID"));
        }
        if (!getAttribute("code").isEmpty()) {
            putCoding(source.withArrayProperty("type").addObject());
        }
    }

    private void convertEntity() {
        isInAgent = false;
        entity = event.withArrayProperty("entity").addObject();
        String id = getAttribute("ParticipantObjectID");
        List<String> keys = Hl7Identifiers.convertToKeys(id);
        putIdentifier(entity, "what", keys.isEmpty() ? id : keys.getFirst());
        keys.stream().skip(1).forEach(key -> addIdentifier(entity.withObjectProperty("what"), key));
        putCode("type", "audit-entity-type", getAttribute("ParticipantObjectTypeCode"));
        putCode("role", "object-role", getAttribute("ParticipantObjectTypeCodeRole"));
        putCode("lifecycle", "dicom-audit-lifecycle", getAttribute("ParticipantObjectDataLifeCycle"));
        String sensitivity = getAttribute("ParticipantObjectSensitivity");
        if (!sensitivity.isEmpty()) {
            entity.putArray("securityLabel").addObject().put("code", sensitivity);
        }
    }

    /** Editions of DICOM give this element either text or children. */
    private void convertDescription() throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        while (reader.next() != XMLStreamConstants.END_ELEMENT && !reader.isStartElement()) {
            text.append(reader.isCharacters() ? reader.getText() : "");
        }
        putText(entity, "description", (entity.path("description").asString("") + " " + text));
        if (reader.isStartElement()) {
            convertDicomElement();
        }
    }

    private void convertDicomElement() throws XMLStreamException {
        String name = XmlReaders.getElementName(reader);
        String attribute = ATTRIBUTES_BY_EXTENSION.get(name);
        if (attribute != null && !getAttribute(attribute).isEmpty()) {
            addExtension(entity, "auditevent-" + (name.equals("StudyIDs") ? "ParticipantObjectContainsStudy" : name))
                    .putObject("valueIdentifier")
                    .put("value", getAttribute(attribute));
        } else if (name.equals("SOPClass")) {
            if (!getAttribute("UID").isEmpty()) {
                addExtension(entity, "auditevent-SOPClass")
                        .putObject("valueReference")
                        .putObject("identifier")
                        .put("value", getAttribute("UID"));
            }
            if (getAttribute("NumberOfInstances").matches("\\d{1,9}")) {
                addExtension(entity, "auditevent-NumberOfInstances")
                        .put("valueInteger", Integer.parseInt(getAttribute("NumberOfInstances")));
            }
        } else if (name.equals("Encrypted") || name.equals("Anonymized")) {
            addExtension(entity, "auditevent-" + name)
                    .put("valueBoolean", reader.getElementText().strip().matches("true|1"));
        }
    }

    private void putCode(String property, String systemName, String code) {
        if (!code.isEmpty()) {
            entity.putObject(property).put("system", TERMINOLOGY + systemName).put("code", code);
        }
    }

    private void addConcept(ObjectNode owner, String property) {
        putCoding(
                owner.withArrayProperty(property).addObject().putArray("coding").addObject());
    }

    /** DICOM and RFC 3881 name the attributes of a code differently. */
    private void putCoding(ObjectNode coding) {
        String systemName = getAttribute("codeSystemName");
        String system = Stream.of(getAttribute("codeSystem"), systemName)
                .map(name -> OID.matcher(name).matches() ? "urn:oid:" + name : name)
                .filter(name -> name.matches("(?:urn|https?):\\S++"))
                .findFirst()
                .orElse("");
        putText(coding, "system", SYSTEMS_BY_NAME.getOrDefault(systemName, system));
        if (!coding.has("system") && !systemName.isEmpty()) {
            // A system must be a URI.
            coding.putArray("extension")
                    .addObject()
                    .put("url", "urn:balvane:auditlog:code-system-name")
                    .put("valueString", systemName);
        }
        putText(coding, "code", getAttribute("code"));
        putText(coding, "code", getAttribute("csd-code"));
        putText(coding, "display", getAttribute("originalText"));
        putText(coding, "display", getAttribute("displayName"));
    }

    private static void putIdentifier(ObjectNode owner, String property, String key) {
        if (!key.isEmpty()) {
            putKey(owner.putObject(property).putObject("identifier"), key);
        }
    }

    /** A Reference has one identifier, and further ones as extensions. */
    private static void addIdentifier(ObjectNode reference, String key) {
        if (!key.isEmpty()) {
            putKey(addExtension(reference, "additionalIdentifier").putObject("valueIdentifier"), key);
        }
    }

    private static void putKey(ObjectNode identifier, String key) {
        int separatorIndex = key.indexOf('|');
        putText(identifier, "system", key.substring(0, Math.max(separatorIndex, 0)));
        putText(identifier, "value", key.substring(separatorIndex + 1));
    }

    private static ObjectNode addExtension(ObjectNode owner, String name) {
        return owner.withArrayProperty("extension").addObject().put("url", EXTENSIONS + name);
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

package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.client.input.JsonRecords;
import org.balvane.auditlog.format.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class FhirPatientsTest {
    /** {@code hashedKey} is part of stored request hashes, so its column must never change. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            {"entity":[{"what":{"reference":"Patient/A"}},{"what":{"reference":"Patient/B"}}]}; Patient/A Patient/B; Patient/A
            {"entity":[{"what":{"reference":"https://h/fhir/Patient/A/_history/2"}},{"what":{"reference":"Patient/A"}}]}; Patient/A; Patient/A
            {"agent":[{"who":{"reference":"Patient/B"}}],"entity":[{"what":{"reference":"Patient/A"}}]}; Patient/A Patient/B; Patient/A
            {"patient":{"reference":"Patient/A","identifier":{"system":"s","value":"1"}}}; Patient/A s|1;
            {"patient":{"reference":"Patient/A"},"patient":{"identifier":{"value":7}}}; Patient/A 7;
            {"entity":[{"what":{"type":"Patient","identifier":{"value":"B"}}}]}; B;
            {"entity":[{"what":{"type":"http://hl7.org/fhir/StructureDefinition/Patient","reference":"urn:uuid:1"}}]}; urn:uuid:1;
            {"entity":[{"role":{"code":"1"},"what":{"identifier":{"value":"B"}}}]}; B;
            {"entity":[{"role":{"coding":[{"code":"1"}]},"what":{"identifier":{"value":"B"}}}]}; B;
            {"entity":[{"type":{"code":"Patient"},"what":{"identifier":{"value":"B"}}}]}; B;
            {"entity":[{"role":{"code":"1"},"identifier":{"value":"B"},"reference":{"reference":"Patient/A"}}]}; Patient/A B;
            {"agent":[{"role":[{"coding":[{"code":"PAT"}]}],"who":{"identifier":{"value":"B"}}}]}; B;
            {"entity":[{"what":{"reference":"Patient?identifier=http://s%7C1"}}]}; http://s|1;
            {"entity":[{"what":{"reference":"Patient?identifier=s|1,s|2%5C,3"}}]}; s|1 s|2,3;
            {"entity":[{"what":{"reference":"Patient/_search?identifier=a+b"}}]}; a b a+b;
            {"entity":[{"what":{"reference":"Patient?identifier=http://h/Patient/mrn|5"}}]}; http://h/Patient/mrn|5;
            {"entity":[{"what":{"reference":"Patient?_id=A,B"}}]}; Patient/A Patient/B;
            {"entity":[{"what":{"reference":"Patient/A/$everything"}},{"what":{"reference":"Patient/B/_history"}}]}; Patient/A Patient/B;
            {"entity":[{"what":{"reference":"https://h/Patient/A/Observation?code=1"}}]}; Patient/A;
            {"entity":[{"what":{"reference":"Patient/a_b/"}}]}; Patient/a_b;
            {"contained":[{"resourceType":"Patient","id":"p","identifier":[{"value":"1"},{"value":"2"}]}],"patient":{"reference":"#p"}}; 1 2;
            {"contained":[{"resourceType":"Observation","subject":{"reference":"Patient/A"}}]}; Patient/A;
            {"entity":[{"what":{"reference":"Patient/A/%24everything"}},{"what":{"reference":"Patient/B/_history/2/$meta"}}]}; Patient/A Patient/B;
            {"entity":[{"what":{"reference":"Patient/A/Observation/_search"}},{"what":{"reference":"Patient/B/_search?_type=x"}}]}; Patient/A Patient/B;
            {"entity":[{"what":{"reference":"Patient/$everything?_id=A"}},{"what":{"reference":"Patient/%24export?_id=Patient/B"}}]}; Patient/A Patient/B;
            {"entity":[{"what":{"reference":"Patient/a%2Db"}}]}; Patient/a%2Db Patient/a-b;
            '{"entity":[{"what":{"reference":"Patient?name=5%&identifier=s|a;b"}}]}'; 's|a;b';
            {"entry":[{"fullUrl":"urn:uuid:1","resource":{"resourceType":"Patient","id":"A"}}]}; urn:uuid:1 Patient/A;
            {"extension":[{"valueReference":{"reference":"Patient/A"}}]}; Patient/A;
            {"entity":[{"role":{"code":"4"},"type":{"code":"1"},"what":{"reference":"NotPatient/A","identifier":{"value":"B"}}}]}; '';
            {"entity":[7,null,{"what":[]},{"what":{"reference":{}}}],"patient":"A"}; '';
            """)
    void findsEveryPatient(String event, String keys, String hashedKey) {
        JsonNode tree = JsonRecords.parse(Bytes.fromUtf8(event));

        assertThat(String.join(" ", FhirPatients.findKeys(tree, ParserVersion.CURRENT)))
                .isEqualTo(keys);
        assertThat(FhirPatients.findFirstEntityKey(tree).orElse(null)).isEqualTo(hashedKey);
    }

    @Test
    void copiesAnOversizeSystemOnlyOnce() {
        JsonNode tree = JsonRecords.parse(Bytes.fromUtf8(
                "{\"patient\":{\"identifier\":{\"system\":\"" + "s".repeat(1000) + "\",\"value\":[1,2,3]}}}"));

        assertThat(FhirPatients.findKeys(tree, ParserVersion.CURRENT)).hasSize(1);
    }
}

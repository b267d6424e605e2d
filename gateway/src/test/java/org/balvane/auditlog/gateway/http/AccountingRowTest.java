package org.balvane.auditlog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.EntryMetadata;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.gateway.http.SearchResult.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JSON of these cases has single quotes. */
final class AccountingRowTest {
    private static final List<PatientId> SUBJECTS = List.of(PatientId.parse("Patient/40"));
    private static final EntryMetadata ENTRY = new EntryMetadata(0, 7, 0, new ProducerId(0, 1, 0), 0, "mercy", null);
    private static final String ENTITIES = "'entity':[{'what':{'reference':'Patient/40'}},"
            + "{'what':{'reference':'Observation/9','display':'HIV test'}}";

    /** Each case continues the list of entities. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                ",{'what':{'display':'Roe'},'role':{'code':'1'}}]",
                ",{'what':{'display':'Roe'},'role':{'coding':[{'code':'1'}]}}]",
                ",{'what':{'display':'Roe','type':'Patient'}}]",
                ",{'what':{'display':'Roe'}}]",
                ",{'name':'Roe','type':{'code':'1'}}]",
                ",{'name':'Roe','type':{'code':'1'},'role':{'code':'4'}}]",
                ",{'what':{'reference':'urn:oid:1.2.3','display':'Roe'}}]",
                ",{'name':'Roe','type':{'code':'Patient'}}]",
                ",{'reference':{'display':'Roe'}}]",
                ",{'what':{'identifier':{'value':'Roe-1'}}}]",
                ",{'what':{'reference':'#missing','display':'Roe'}}]",
                ",{'what':{'reference':'#p','display':'Roe'}}],'contained':[{'resourceType':'Patient','id':'p'}]",
                "],'contained':[{'resourceType':'Patient','name':[{'family':'Roe'}]}]",
                "],'contained':[{'resourceType':'Patient','id':'40','name':[{'family':'Roe'}]}]",
                "],'contained':[{'resourceType':'Observation','id':'o','subject':{'display':'Roe'}}]",
                "],'patient':{'display':'Roe'}",
                "],'agent':[{'name':'Roe','role':[{'coding':[{'code':'PAT'}]}],'network':{'address':'Roe-pc'}}]",
                "],'agent':[{'who':{'reference':'#p','display':'Roe'}}],'contained':[{'resourceType':'Patient','id':'p'}]",
                "],'source':{'observer':{'reference':'Patient/Roe'}}"
            })
    void showsNothingOfAnotherPatient(String rest) {
        Event event = createEvent("{'resourceType':'AuditEvent'," + ENTITIES + rest + "}");

        assertThat(formatRow(event, SUBJECTS))
                .contains("Patient/40", "other patient")
                .doesNotContain("Roe", "HIV");
        assertThat(new EventPatients(event, SUBJECTS).isSharedEntry()).isTrue();
        assertThat(formatRow(event, List.of())).contains("HIV");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "]",
                ",{'what':{'reference':'Patient/40','display':'Doe'},'name':'Doe','role':{'code':'1'}}]",
                ",{'what':{'identifier':{'value':'request-1'}},'type':{'code':'XrequestId'}}]",
                ",{'name':'a report','type':{'code':'2'}}]",
                ",{'what':{'display':'Dr. Miller'},'type':{'code':'1'},'role':{'code':'7'}}]",
                ",{'query':'YT1i'}]",
                ",{'what':{'reference':'#o'}}],'contained':[{'resourceType':'OperationOutcome','id':'o'}]",
                "],'patient':{'reference':'Patient/40','identifier':{'value':'0040'}}",
                "],'agent':[{'name':'Dr. Miller'},{'who':{'reference':'Patient/40'},'type':{'coding':[{'code':'PAT'}]}}]",
                "],'source':{'observer':{'display':'ehr'}}"
            })
    void showsAllOfAnEventWithOnePatient(String rest) {
        Event event = createEvent("{'resourceType':'AuditEvent'," + ENTITIES + rest + "}");

        assertThat(formatRow(event, SUBJECTS)).contains("HIV test").doesNotContain("other patient");
        assertThat(new EventPatients(event, SUBJECTS).isSharedEntry()).isFalse();
    }

    @Test
    void aBundleIsSharedOnlyIfItHoldsMoreThanThePatientsEvent() {
        String bundle =
                "{'resourceType':'Bundle','entry':[{'resource':{'resourceType':'AuditEvent'," + ENTITIES + "]}},"
                        + "{'resource':{'resourceType':'Patient','id':'40'}},"
                        + "{'resource':{'resourceType':'Observation','id':'9','subject':{'reference':'Patient/40'}}}]}";
        Event own = createEvent(bundle);
        Event shared =
                createEvent(bundle.replace("'subject':{'reference':'Patient/40'}", "'subject':{'display':'Roe'}"));
        Event partOfUnsplit = new Event(ENTRY.withEventIndex(0), own.data(), null);

        assertThat(List.of(own, shared, partOfUnsplit))
                .map(event -> new EventPatients(event, SUBJECTS).isSharedEntry())
                .containsExactly(false, true, true);
    }

    @Test
    void statesThatAnotherPatientAsTheAccessorIsWithheld() {
        Event event = createEvent(
                "{'resourceType':'AuditEvent','agent':[{'who':{'reference':'Patient/41'}}]," + ENTITIES + "]}");

        assertThat(AccountingRow.formatCells(event, SUBJECTS, ZoneOffset.UTC).get(1))
                .isEqualTo("(withheld: another patient)");
    }

    @Test
    void aPractitionersRowListsEveryPatient() {
        List<String> patients =
                IntStream.range(0, 301).mapToObj(index -> "Patient/" + index).toList();
        Event event = createEvent(patients.stream()
                .map("{'what':{'reference':'%s'}}"::formatted)
                .collect(Collectors.joining(",", "{'resourceType':'AuditEvent','entity':[", "]}")));

        assertThat(AccountingRow.formatCells(event, List.of(), ZoneOffset.UTC).get(3))
                .isEqualTo(String.join("; ", patients));
    }

    private static String formatRow(Event event, List<PatientId> subjects) {
        return String.join("\t", AccountingRow.formatCells(event, subjects, ZoneOffset.UTC));
    }

    private static Event createEvent(String json) {
        return new Event(ENTRY, Bytes.fromUtf8(json.replace('\'', '"')), null);
    }
}

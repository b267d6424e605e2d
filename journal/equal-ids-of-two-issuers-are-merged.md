# Answers held another person's events

**Found by.** Independent testers (models). The merging of plain records was a known limit.

An id is its issuer and its value, and without a stated issuer that is the member. These places compared only the value:

| How it showed | Cause | Fix | Test in `EventSearchTest` |
|---|---|---|---|
| Two members' patient `12345` had one complete history | Only `Patient/` keys had an origin | An event's identifier without a system has its member as origin | `aRecordNumberWithoutAnAuthorityIsAnotherPersonAtAnotherMember` |
| So had their plain records under `Patient/10` | A stated key had no origin | Such a record is ambiguous if another member uses the id. It cannot state a server, so it is not compared with servers | `aPlainRecordUnderAPatientsIdIsAnotherPersonsAtAnotherMember` |
| `Practitioner/4` of two servers was one person | The server was stored only for a relative patient | It is stored for any relative reference | `aStoredEventStatesTheServerOfItsAgent` |
| The agent index, or a second criterion, hid the second server | Only matches showed their origins | Every event of the query's subject does. A posting has a hash of its ids, and one posting for each hash is read outside the period | `anotherCriterionDoesNotHideASecondServer`, and `AgentIndexIT` |
| User `4711` got the events of process `4711` | `altId` was searched | It is not, as in ITI-81 | `searchesAnAtnaMessageAsIti81Prescribes` |
| Two equal lines under two names of a patient were one | Equal bytes of one producer counted as copies | They do only for an event, a FHIR resource, or a record that contains its key | `equalRecordsUnderKeysThatTheyDoNotNameAreSeparate` |

A patient's accounting also listed other patients' record numbers, as the sources of records without patient keys. It now names only the keys
that a sealing gateway declared as sources (`AccountingPageIT.theVerdictCanLeaveOutASourceWithoutPatientKeys`).

**Cost.** With `fhir_base`, more events are stored in a one-event Bundle, about 150 bytes longer. Events that are already stored without
their server make an agent's id ambiguous beside new ones; the query then gives both the id and its URL. Plain records under `Patient/ID`
wait in memory, up to 96 MiB, unless the lookup names one member. The agent index is rebuilt once.

**Not changed.** A plain record's key of another form, such as `ward-3`, is one subject at all members. Such keys also name sources, whose
lookups must stream any number of records.

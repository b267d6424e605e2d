# A complete answer lacked an event

**Found by.** Independent testers (models).

A comparison now yields a match, a certain mismatch or an unknown (`EventCriterion.Comparison`), and an unknown is an omission.

| The answer lacked | Cause | Fix | Test |
|---|---|---|---|
| An event of a FHIR batch with an unreadable query | `FhirBatch` declared every event as fully read, so the index skipped it | It passes the extractor's result on | `BatchParserTest.aFhirBatchDeclaresOnlyTheEventsThatItCouldRead` |
| An event whose reference was saved in another period | An unresolved reference was no finding | It is an `unsearched` omission | `EventSearchTest.aReferenceIsAnOmissionUnlessItsEventIsInTheRange` |
| An agent inside a Bundle after a syslog header | `EventTree` looked for the Bundle again, and only at the top | It takes the extractor's Bundle | `resolvesAnAgentInABundleAfterASyslogHeader` |
| An agent named by `Practitioner?identifier=` | The URL was one token | Its identifiers are tokens | `findsAnAgentByItsConditionalReference` |
| An agent behind an unresolved `urn:uuid:` or `#` | It had no identifier, which was a mismatch | It is unknown, for criteria on that element only | `anUnresolvedAgentMayBeAnyAgent` |
| The second id of a participant object, and a patient as the user | The conversion read HL7 identifiers differently from the extractor | Both use `convertToKeys` | `searchesAnAtnaMessageAsIti81Prescribes` |
| A role with ITI-81's system, and a part of an address | Both were compared exactly | The two bases of HL7's code systems are equal, an OID beside a URL is unknown, and `address` is a substring | The same |
| An event recorded in the range of `date` | Only the time at which it happened counted | Either time selects it. Using `recorded` alone, as ITI-81 does, would have dropped events from the searches that the manual described | `AgentIndexIT` |
| An agent's event after a power loss | RocksDB replayed a write-ahead log after a hole in the previous one | `track_and_verify_wals`, which costs no sync | `AgentIndexTest` |
| A deleted file's unread backlog | After a restart, its gap entry started when the gateway had first seen the file | It starts at the file's creation if the stored cursor has a backlog | `FollowedFileTest` |

Two related bugs changed no verdict. The conversion of an ATNA message dropped its sensitivity, medium and DICOM elements
(`EventSearchTest.theConversionOfAnAtnaMessageKeepsItsData`). The accounting showed the start of the span that covers a period in every time
zone, and not the stated start (`AccountingPageIT.aPeriodThatEndsWithADateKeepsItsExactStart`).

**Cost.** The gap entry of a file with a backlog may cover records that were saved, and starts in 1970 on a file system without creation
times. A search by `date` returns more than ITI-81 prescribes.

The tester's script also posted the Bundle inside other JSON, which is now a mention and gives an incomplete verdict. Its port declares the
envelope, and is otherwise unchanged:

```diff
-    gateway.post_records("/v1/entries", JSON, bundle if is_control else {"host": "ehr", "message": bundle})
+    gateway.post_records("/v1/entries" if is_control else "/v1/batches?record_pointer=/message", JSON, bundle if is_control else {"host": "ehr", "message": bundle})
```

# A patient's accounting held other patients' data

An independent tester (a model) found the first part in a browser. The second was a documented limit.

- **Symptom:** If an event's second patient had only a `display`, a `name` or a contained resource, the page and the CSV showed her name and the title of her test. The proof always held whole events and whole unsplit Bundles.
- **Cause:** Other patients were counted by their ids, and a disclosure opens a whole entry.
- **Fix:** `EventPatients` treats every element that may be a patient, and has none of the subject's ids, as another patient. That includes an entity of no stated kind, and the event's observer. The proof leaves out such entries and parts of unsplit Bundles; a second, logged link includes them. Redacting an entry was no option, because the receipt covers all its bytes.
- **Test:** `AccountingRowTest.showsNothingOfAnotherPatient` and `AccountingPageIT.aPatientsProofHoldsASharedEventOnlyOnRequest`.
- **Cost:** The patient gets no proof of a shared event. An event with an entity of no stated kind loses its "What" cell in a patient's accounting. The page and the CSV parse each event twice.

A second tester (a model) found two more forms: a person with a role that is neither a patient's nor a staff member's, and a reference by a URN other than `urn:uuid:`. Both now count as possible patients.
An identifier of the type `MR` in an entity that calls itself a system object is still shown.

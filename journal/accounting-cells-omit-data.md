# An accounting dropped patients and an accessor

An independent tester (a model) found it in a browser.

- **Symptom:** A practitioner's read of 301 patients showed five ids and "296 more", in the CSV too. If another patient had opened the record, "Who" was empty.
- **Cause:** Every list but the agents' was cut at five, and a withheld agent left no trace.
- **Fix:** No list is cut, and a withheld agent is stated.
- **Test:** `AccountingRowTest.aPractitionersRowListsEveryPatient` and `statesThatAnotherPatientAsTheAccessorIsWithheld`.
- **Cost:** Such a row is long.

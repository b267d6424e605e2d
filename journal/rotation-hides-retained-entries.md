# After a key rotation, one node cannot serve earlier entries

An independent tester (a model) found it on real processes. It is open.

- **Symptom:** After 3 of 4 members rotate their keys, an earlier entry that only one node retains is unreadable: exit 3 after 30 s, or exit 2. `read --receipts` with one node up fails too, though the receipt has current keys. docs/client.md states this limit; docs/cli.md still promises the second read.
- **Cause:** `RetiredKeyCheck.confirmPage` needs the entry's page from f+1 nodes whenever retired keys certify its headers, even if current keys certify its content.
- **Test:** `RetiredKeyTest.entryOfTheRetiredEpochIsReadFromTheOnlyNodeThatRetainsIt`, an expected failure.

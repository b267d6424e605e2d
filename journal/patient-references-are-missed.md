# Several forms of patient reference gave no key

**Found by.** An independent tester (a model).

**How it showed.** An event that referred to `Patient/17/%24everything` or `Patient/$everything?_id=17` was not found under `Patient/17`.

**Cause.** The patterns listed the allowed suffixes, and ignored percent-encoding. Search values were split at semicolons, and one invalid escape hid them all.

**Fix.** Any path after `Patient/ID` counts, encoded or not, and any operation on `Patient` may have search parameters. A semicolon and a stray percent sign are ordinary characters. A search by other parameters that is too long for a key no longer refuses the event.

**Test.** New rows of `FhirPatientsTest.findsEveryPatient`.

**Cost.** Such events are stored under more keys. Those saved earlier keep their keys.

# A mistyped id got a green "Complete"

An independent tester (a model) found it in a browser.

- **Symptom:** `Patient/l7`, `Practioner/77` and `Practitioner/` gave an empty, complete accounting. With two ids of which one was mistyped, nothing hinted at it. The CSV never did.
- **Cause:** The page showed only the search's verdict, which is right for an id that does not exist.
- **Fix:** `AccountingSummary` finds each queried id that no event has. The page then shows a warning in place of the green verdict, and the CSV's last row has `warning` and the ids.
- **Test:** `AccountingPageIT.anIdWithoutEventsIsAWarning`.
- **Cost:** A patient whose record nobody opened also gets the warning, since the log cannot tell the two apart.

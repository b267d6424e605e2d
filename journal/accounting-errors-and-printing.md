# The officer's page showed raw errors and broken ids

An independent tester (a model) found it in a browser.

- **Symptom:** Reversed days were reported as two instants that nobody had typed. After a sign-in with the other page's token, the browser showed a JSON 403 and never asked again. A failed download showed JSON. Printed ids broke across lines.
- **Cause:** The pages shared the API's errors and one authentication realm, and table cells could break anywhere.
- **Fix:** A request for either page that accepts HTML gets `ErrorPage`. It turns a 403 into a 401 with a realm for each permission, so a browser asks again and keeps both tokens. On paper, words of up to 100 characters do not break. On a screen that pushed the last columns out of view, so there they still may. Unbreakable ids can make a table wider than paper, so a printed row wraps, and each cell names its column.
- **Test:** `AccountingPageIT.aBrowserSignsInAgainAndPrintsWholeIds` and `aBrowserExplainsADownloadAfterARestart` drive Chromium; `badInputGetsItsCauseAndNoTable` has the days.
- **Cost:** The printed columns of rows with long ids do not line up. Other clients still get JSON and 403.

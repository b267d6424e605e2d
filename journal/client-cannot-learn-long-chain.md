# A client with only genesis could not learn a long chain

An independent tester (a model) found it on real processes.

- **Symptom:** After 90 configurations of 0.77 MiB, such a client could never append.
- **Cause:** The node queued every missed configuration at once, and its new limit of 64 MiB on unsent responses closed the connection.
- **Fix:** It sends them as the client reads, and holds the responses back until then.
- **Test:** `SessionLimitsTest.missedConfigurationsLeaveAtTheClientsPaceAndBeforeTheResponse`.
- **Cost:** None.

# The alert on a duplicate node named nobody

An independent tester (a model) found it on real processes.

- **Symptom:** A clone of member 0 raised `AuditlogDuplicateNode` at the other members, whose runbook told them to look for their own clone.
- **Cause:** Only peers can see two processes, and the metric had no member.
- **Fix:** `warnings_total` and the alert name the member, and the runbook says to tell it.
- **Test:** `WarningLogTest`, and `deploy/prometheus/alerts-test.yml`.
- **Cost:** A query of that metric may need `sum without (member)`.

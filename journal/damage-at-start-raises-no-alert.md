# Damage found at a start raised no alert

An independent tester (a model) found it on real processes.

- **Symptom:** A node that had been down for over an hour reported damage, and `AuditlogDiskDamaged` did not fire.
- **Cause:** `increase` needs an earlier sample. `AuditlogGatewayBadInput` had the same mistake.
- **Fix:** Both also fire for a positive counter that had no sample at the start of the window.
- **Test:** `deploy/prometheus/alerts-test.yml`.
- **Cost:** A new Prometheus server reports each process's old problems once.

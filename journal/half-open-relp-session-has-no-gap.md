# A half-open RELP session had no gap entry

**Found by.** An independent tester (a model). rsyslog's machine was cut off and then crashed. Its successor connected, and 100 lost messages had no gap entry.

**Cause.** Only an ended session could get one, and TCP keepalive ends it after 2 hours.

**Fix.** A session with a process id ends 20 s after its last response if nothing arrives. The recipe sends an empty message every 5 s. Reporting each open session when another
process connects was rejected: senders may share a certificate and an address.

**Test.** `SyslogGapsIT.endsASilentRelpSessionAndCoversItIfAnotherProcessReplacesIt`.

**Cost.** Sessions without a process id still depend on [keepalive](half-open-plain-connection-delays-gap.md).

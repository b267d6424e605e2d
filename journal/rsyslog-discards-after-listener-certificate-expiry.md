# rsyslog discarded messages after it had seen an expired listener certificate

**Found by.** An independent tester (a model). 202 of 400 messages were lost, 200 of them after `renew`, while `check` passed.

**Cause.** `omrelp` disables its action permanently after an authentication error.

**Fix.** The listener closes connections before the handshake while its certificate is invalid, as a lasting problem; the script then lost 0 of 400. A
sender that aborts right after the handshake, as rsyslog does for a wrong name or authority, is a lasting problem too, and its gap period lasts until
its next message. With a wrong `tls.permittedPeer`, gap entries covered all 130 lost messages.

**Test.** `SyslogGapsIT.neverPresentsAnExpiredCertificate`.

**Cost.** Senders that ignore the expiry cannot connect either, from 10 s before it.

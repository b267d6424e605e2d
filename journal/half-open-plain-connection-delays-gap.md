# A half-open plain syslog connection got its gap entry after two hours

**Found by.** A lead of an independent tester (a model).

**Cause.** Only an ended connection gets one, and the first TCP keepalive probe came after 2 hours, also if the sender's host had restarted at once.

**Fix.** The first probe follows 20 s of silence, and up to 127 more at intervals of a minute. A restarted host answers with a reset. An unreachable one still has over 2 hours, so no partition breaks more
idle connections than before.

**Test.** `SyslogGapsIT.probesAnIdlePlainConnectionWithinAMinute` reads the kernel's timer.

**Cost.** One probe per idle connection every 20 s. Behind a TCP proxy, the proxy answers them.

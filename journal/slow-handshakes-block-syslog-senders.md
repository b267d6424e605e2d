# Slow handshakes locked out syslog senders

**Found by.** An independent tester (a model). 2,048 connections that sent a byte every 4 s kept a certified sender out for the whole test.

**Cause.** The timeout applied to each read.

**Fix.** `SyslogHandshakes` gives the whole handshake 10 s. When no slot is free, it closes the oldest handshake of the address that has the most, so
reconnecting does not help either. The script's sender was then acknowledged in under a second.

**Test.** `SyslogGapsIT.servesASenderAndEndsSlowHandshakesThatHoldEverySlot`.

**Cost.** None measured.

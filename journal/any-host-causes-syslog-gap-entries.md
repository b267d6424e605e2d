# Any host could make lookups incomplete through the syslog port

**Found by.** It was the known cost of [reporting failed handshakes](syslog-handshake-timeout-loses-messages.md).

**How it showed.** A port scanner that started a TLS handshake caused a gap entry, and that period's lookups were incomplete for good.

**Cause.** A sender with a wrong certificate loses messages, and looks exactly like a stranger. Counting only the addresses that have
succeeded before would hide the loss of a new sender, which is the likeliest one to be misconfigured.

**Fix.** `syslog.sender_networks` states where senders are. A failure elsewhere is only a logged problem, unless a trusted authority issued
its certificate.

**Test.** `SyslogGapsIT.aHostOutsideTheSenderNetworksCausesAGapEntryOnlyWithACertifiedSubject`.

**Open.** By default any host counts, because a needless gap entry is safer than a silent loss.

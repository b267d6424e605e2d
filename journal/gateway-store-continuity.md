# One rule decides whether a gateway's data directory lost its history

**Problem.** A gateway with only plain syslog lost its disk before anything was saved, was rebuilt under a new credential, and appended no gap entry: the log
held nothing to find. In the other direction, "cannot read the pruned entries" was reported as `store_lost`. Five mechanisms (`continuesLog`, `LaterVersionSearch`,
`RollbackCheck`, `ForeignEntrySearch` with a lookup per source, and `PredecessorSearch`) had each been added for one report.

**Rule.** The store keeps an account for each spool producer of its member: the sequence number up to which it knows the entries. `ContinuityCheck` reads the first
entry beyond each account, and asks who wrote it. This store's tag or session is evidence of a loss, and so are entries under a new store's own producer. A replaced
member's entries are none. What cannot be decided is `history_unknown`. A running store advances the accounts hourly, so that a restart seldom needs pruned entries.

Two facts are not in the log, so the operator states them through `gateway init`:

- The file `new-store` in the data directory says that the directory replaces no other. The first start consumes it, so it cannot survive a loss.
- `store_id` in the settings is the tag of that directory. It does survive a loss, and is the evidence under any later credential or stream.

| Option for a store that is lost before its first saved entry | Why not |
|---|---|
| A gap entry at every first start | Its period starts at 0, so every lookup of every member with a gateway would be qualified for good |
| An entry that announces each store, before which it takes no input | A new gateway could not spool during an outage, and the log would get entries that nobody sent. It still cannot tell a lost gateway from a second one |
| A witness file outside the data directory | It is lost with the disk |
| The host name as the tag, so that a second `init` finds it too | The default is `127.0.0.1`, and a standby shares its name |
| Refuse to start without a statement | It stops the replacement of a lost gateway, when senders are losing messages |

A store without the statement draws a random tag. Otherwise copied settings would give two live stores one tag, and each restart would report a loss.
None of the options was built or measured; they were rejected by argument.

**Cost.** Two gateways that swap client numbers now append `history_unknown` once; a scan of up to a million entries used to clear them. So does a member's second gateway that was
not declared with `--additional`. No request gives the epoch of a pruned entry, so a newcomer whose predecessor's entries are pruned needs that option too. An operator who runs `init` again for a lost gateway that had saved
nothing states something false, and gets no gap entry. `Request.FindProducerKey` has no caller in this release.

**Tests.** `CredentialChangeIT.reportsAStoreThatWasLostBeforeItSavedAnything`, `GatewayStoreIT.reports*` and `GatewayEpochIT.aNewcomer*`. Tests that start a second data directory now declare it,
and count `store_lost` entries, since they share a cluster.

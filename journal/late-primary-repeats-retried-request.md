# A gateway that returned late saved a retried request twice

**Problem.** An independent tester killed a pair's primary with a spooled request, retried at the standby, and started the primary 11 minutes later. It saved the request again, with no gap entry.
The import of the peer's entries began 10 minutes before *now*, but the spooled entry was older. A long outage of the shard took the same path.

**Fix.** Each queue stores a time before which it took none of its unsaved entries (`BacklogStart`), and the import begins 10 minutes before that.

| Option | Verdict |
|---|---|
| Drop the window, and read from the last imported index | A gateway that was down for a week with an empty spool would read that week for nothing |
| A time in each spool row | A new row format |
| Store the time at which the queue was last empty | A busy queue never is, and a disaster recovery discards the indexes that otherwise bound the read |
| Also end the read 10 minutes after the newest spooled entry | The peer can have saved its retry much later, after an outage of its own |
| **Advance the time once per round trip** | Chosen: one more key in a batch that is written anyway |

The cost is a read of the log that grows with the downtime, if the spool is not empty. `GatewayFailoverIT` restarts the primary with its clock an hour ahead.

**The same kind, found by reading the fix.** A primary that was suspended reads the old request from its socket when it resumes, and takes it *now*. So in a pair an import also skips nothing since the process started.
That costs a running gateway nothing, because it follows the log anyway.
The time of that start is stored, and renewed only by a start with an empty queue, since the gateway may be killed between resuming and importing.

**The first tests passed without any fix.** A search by time always includes the last scoring windows, and the tests were faster than that. They now wait for the log time to pass, and all three fail with the old rule.

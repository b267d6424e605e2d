# Stopping syslog-ng saved the start of a line as an entry

**Found by.** An independent tester (a model), with lines of 10 KB and a `SIGTERM` to syslog-ng and its program.

**Cause.** A pipe takes only 4 KiB atomically, and syslog-ng passes on an unterminated message at the end of its input.

**Fix.** The program ends each line with its id too, and a filter drops messages without that end. No line can contain its own id, which is its hash. The next start sends the whole line.
`log-msg-size` now fits a line of zero bytes, which the filter would drop if syslog-ng split it. Ignoring the signal was rejected, since `SIGKILL` has the same effect.

**Test.** `ShipperRecipesIT.syslogNgSavesNoFragmentOfAProgramThatIsKilledInsideALine`.

**Cost.** 65 bytes a line in the pipe and in syslog-ng's buffer.

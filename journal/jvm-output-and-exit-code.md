# The JVM's warnings corrupted results, and its failure to start read as a failed verification

**Found by** an independent tester (a model). With `transparent_hugepage=never`, two warnings preceded the receipts on standard output. With a collector in `JAVA_TOOL_OPTIONS`, or a low `ulimit -v`,
`verify` exited with 1. The manual's Java example also printed ciphertext for a client without an identity; it now checks `isReadable`.

**Cause.** The JVM logs to standard output, and exits with 1 if it cannot start or its main thread throws an `Error`.

**Fix.** The JVM's log and messages go to standard error, and huge pages are requested only where the kernel has them. Each options file deselects the other collectors. An `Error` exits with 70.
`bin/auditlog` first runs `java --dry-run` for `verify` and `audit`, and for other short commands if the environment has JVM options or an address space limit. Its failure is exit code 2.

A wrapper that stays and maps the exit code was rejected: SIGKILL would end the wrapper and leave the command running.

**Cost.** One more JVM start for those commands. Another command that cannot start for another reason, such as a lack of threads, still exits with 1.

**Test.** `JvmStartIT`.

# Forked Python processes read each other's responses

**Found by** an independent tester (a model). Workers that inherited a used `Gateway` reported saved records as refused, with `may_be_saved=False`.

**Cause.** They all wrote to the parent's keep-alive connection.

**Fix.** A `Gateway` opens a new connection when its process id has changed. It costs one `getpid` per request.

**Test.** `test_a_forked_process_does_not_share_the_connection` in `python/tests/live_gateway.py`, which `DisclosedAppendIT` runs.

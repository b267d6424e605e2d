# Concurrent large batches stopped all progress

**Found by.** An independent tester (a model).

**How it showed.** Thirty shippers of batches with 100,000 records and 15 MB got only 429 for minutes. Three shippers saved 22 batches a minute.

**Cause.** A request took its memory in steps, and failed at the first one that did not fit. Sixteen bodies filled the budget, none could then be parsed, and retries took each freed share at once.

**Fix.** A body over 256 KiB reserves an estimate for the whole request before it is read, and waits for that in the order of arrival, for up to 10 s. It returns the unused part after parsing.
The estimate can be short, as for tiny records, copies or a chunked body. The request then waits for another large step, and the oldest such request may exceed the budget, so that they cannot
all wait for each other. Large requests leave 64 MiB to small ones.

That alone was not enough. A response has 145 MB of receipts, and a batch gave up its memory when that began. New batches then took the processors, and responses piled up and took up to 48 s.
The wait for a processor also counted as the caller's stall. A batch now keeps its reservation for the first 10 s of its response, and the event loop measures the stall.

| One run each, on three cores shared with four nodes, on a busy machine | Batches a minute, 3 shippers | 30 shippers |
|---|---|---|
| Reservation before the upload | 12.0 | 4.0 |
| Also during the response | 13.3 | 25.6 |

The three shippers ran first, on a cold JVM, so the last row is no speed-up.

A second tester (a model) found that the estimate refused ordinary callers: a gzip body reserved for ten times its length throughout its upload, so eight of twelve slow uploads of 2 MB got 429.
The estimate now covers the bytes that are sent, and a compressed body waits for the rest after it has arrived.

**Tests.** `MemoryBudgetTest` fails without the fix. `GatewayConnectionsIT` covers a large chunked body, and uploads that wait behind stalled ones. No test times the responses.

**Cost.** Four batches of the largest size upload at a time, instead of sixteen, so four slow senders of those make other large requests wait. One request can exceed the budget by its own size.

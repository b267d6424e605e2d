# The gateway's memory still grows slowly

**Found by.** [The soak test](soak.md), in which the resident size grew by about 1 MiB a minute. It is still open.

**Measured.** 100 connections sent 1.38 million appends of 1,000 bytes, each with an idempotency key, in 12 minutes. All got 201.

| Minute | Appends | Resident heap, MiB | Other anonymous memory, MiB |
|---|---|---|---|
| 1 | 81,572 | 914 | 227 |
| 2 | 198,524 | 961 | 254 |
| 5 | 572,543 | 961 | 312 |
| 12 | 1,383,488 | 961 | 323 |

The heap stops at its soft limit of 1 GiB. At the soak test's lower rate it may not have reached that, but that run did not separate the two. The rest still grew by 14 bytes an append after the fifth minute.

**One cause.** RocksDB keeps the filters and indexes of open table files outside its block cache. The filters take 10 bits for each retained idempotency key, which explains only a part of those 14 bytes.

**Not tried.** Caching those blocks would bound them. An existing store's filters can exceed a shard of the cache, and would then be read again for each lookup, so that needs partitioned filters and a test on a large earlier store.

**Test.** `DatabaseMemoryTest` is an expected failure.

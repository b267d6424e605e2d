# One signature per producer and block

**Problem.** A leader must not be able to forge, alter, repeat or skip a producer's entry, and checking one signature per entry would
take 0.5 to 0.8 of a core on every node at peak. The first idea was to link each *bundle* to the previous one by hash.

| Option | Cost | Verdict |
|---|---|---|
| Link bundles | With 45 producers and a few milliseconds of batching a bundle holds 1 to 2 entries, and its header and signature add about 9% to the stored bytes. A retry must repeat the bundle's exact boundaries | Rejected on this estimate; not built |
| A separate hash chain over leaves | One more SHA-256 call per entry | Rejected; not built |
| **Put the previous leaf hash into the leaf** | 32 bytes more per leaf, which stays within two SHA-256 blocks for keys of up to 35 bytes | Chosen |

The leaf hash is then the chain. A signature covers only a bundle's last leaf hash, so anyone can join bundles or remove a prefix. The
leader stores one header and one signature per producer and block, and a retry may be cut differently. It also gives the client a
proof that it may renumber: another leaf at one of its sequence numbers means that none of its later leaves can ever be included.

The payload hash follows the same idea. It covers each bundle's last leaf hash instead of its bytes, so an entry is hashed once.
Chunks are decoded without checking their Merkle paths, since the payload hash checks the result; paths are checked only to assign
blame. A follower thus makes one hash pass over the bytes instead of three. Neither saving was measured against a build without it.

Protobuf was the first choice for unsigned envelopes. Signed structures need a canonical codec anyway, and it slices large payloads without
copying, so it serves both.

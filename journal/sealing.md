# Sealing entries

## Problem

Every member stores every entry, so content and routing keys must be unreadable to 44 competitors. Four needs pull against each other:
30,000 entries/s per gateway, several recipients, disclosure of one entry without the others, and a usable 256 KiB limit.

## Options

Times are thread CPU time on a shared 32-core AMD EPYC at load average 75, so they are upper bounds.

| Option | Cost | Verdict |
|---|---|---|
| HPKE per entry | 735 µs to start a session with Bouncy Castle's HPKE (one recipient, reading the key files included): 22 cores at 30,000/s | Too slow |
| One symmetric key per member | Not built. An auditor would need the member's secret, and whoever appends could read everything | Rejected |
| Session key in a separate log entry | Not built. Saves 84 bytes per recipient, but an entry becomes unreadable once that other entry is pruned | Rejected |
| Session key wrapped in every entry, one derived key per entry | 12 to 16 µs to seal 1 KB, 16 to 21 µs to open; 169 bytes | Chosen |

AES-GCM does not commit to its key: a producer could craft one ciphertext that two keys open to different texts, and a disclosure would
then prove nothing. So the header holds a 32-byte commitment from the same HKDF call as the cipher key.

zstd level 1 is half of the cost (7.6 to 8.5 µs). Level -1 takes 2.5 µs, but every saved byte is stored 45 times, so level 1 stays:

| Input | Bytes | Level 1 | Level -1 |
|---|---|---|---|
| The 22 pgaudit jsonlog samples, one by one | 9,987 | 7,238 | 8,888 |
| The 9 FHIR samples | 53,102 | 14,437 | 16,858 |

A 450-byte pgaudit record therefore grows slightly when sealed. A shared dictionary would help, and was not tried.

## Wrong guesses

- **A random salt.** `append` resumes by submitting the same bytes under the same sequence numbers, which a random salt makes impossible.
  A counter is repeatable, but reuses an AES-GCM key if the input has changed. The salt is now an HMAC of the counter and the compressed
  plaintext, which is repeatable and safe.
- **Thread-local ciphers and zstd contexts.** On virtual threads each request would have created its own. They are pooled instead.
- **That the limit could stay.** 256 KiB of random bytes do not shrink, so nodes accept 2 KiB more for an entry with the sealed prefix.

## Tags keep the key's shard

A plain HMAC would send one patient's entries to a different shard for each member, and so lose their common order. Appending a counter
until the tag routes to the key's own shard costs 12 hashes on average at 12 shards, and reveals 3.6 bits of the key's hash.

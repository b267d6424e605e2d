# What the code assumes about libraries and standards

A model that wrote none of the code compared it with the sources below. Each defect but the FHIR charset was reproduced before its fix.

## Sources

| Subject | Read |
|---|---|
| Amazon Corretto Crypto Provider (ACCP) 2.5.0 | Its sources jar: `AesGcmSpi`, `EvpSignatureRaw`, `EvpSignatureBase`, `EvpKey`, `NativeResource`, `AccessibleByteArrayOutputStream` |
| JDK 25 | `src.zip`: `FileChannelImpl`, `NewSessionTicket`, `SSLSocketImpl`, `GaloisCounterMode`; a public copy of the native `setDirect0` |
| Netty 4.2.21 | The sources jars of the handler and epoll modules were unavailable. Instead: `EpollDatagramChannel` (a 4.1 version) and `OpenSslKeyMaterialProvider` in netty/netty, and the bytecode of 4.2.21's epoll classes |
| Linux | fsync(2) and open(2), man-pages 6.03 |
| C2SP | `signed-note.md`, `tlog-checkpoint.md` and `tlog-proof.md` in C2SP/C2SP; Go's `x/mod/sumdb/note` |
| FHIR | `source/http.html` in HL7/fhir, in a version that may precede R4 |
| S3 | The PutObject reference and the Object Lock guide, as public SDKs and documentation copies quote them |
| RFC 5425 | Only quotations of sections 4.2 to 4.4 in other projects |

## Defects

| Assumption | Fact and effect | Fix | Test |
|---|---|---|---|
| Closing a syslog connection delivers what was written | The JDK sends a session ticket after a TLS 1.3 handshake. A sender that never reads closes with it unread, so its kernel resets the connection and discards unsent data. **Messages were lost.** | No tickets | `GatewaySourcesIT` |
| Ed25519 verification returns true or false | ACCP buffers at most 1 MiB and throws `IllegalArgumentException` beyond. With 45 members and 12 shards, a successor configuration can be longer. The exception was reproduced in `ConfigurationChain.extend`. By the code, one member's `RecordOffer` with arbitrary signatures would **stop every replica that checks it**. | A longer configuration is malformed | `ConfigurationTest` |
| `FileChannel.transferFrom` throws on an error | After the first bytes it returns a short count. The gateway's notice of an oversize record could give a wrong length, or call a truncated file kept. | A copy loop | `QuarantineTest`, for a read error only |
| `Files.copy` keeps a damaged segment | It does not sync, and recovery then truncated the original durably. A power loss could remove both. | `Disk.copy` | `CrashTest` |
| An S3 upload needs no checksum | A bucket with an Object Lock retention period, the natural home of an audit archive, requires one. | `Content-MD5` | `S3ArchiveTest` checks the header; SeaweedFS accepts it. Not run against Object Lock |
| Any name may stand in an unknown signature line | Signed notes forbid control characters, Unicode spaces and `+`. | Rejected | `ReceiptTest` |
| `application/fhir+json` is a complete content type | FHIR requires `charset`. | Added | `GatewayHttpIT` |

### Session tickets

A Python (OpenSSL) sender wrote 5,000 messages of 1 KB on one loopback connection and closed it. One run each:

| JVM options | Received over TLS 1.3 | Received over TLS 1.2 |
|---|---|---|
| Default | 1,380 | 5,000 |
| `newSessionTicketCount=0` | 5,000 | The handshake fails |
| Also `enableSessionTicketExtension=false` | 5,000 | 5,000 |

The second row was the first fix, and it was wrong: the JDK then announces a TLS 1.2 ticket and sends none. Its test used only TLS 1.3,
and now uses both. With the default, 100 connections of one message each lost nothing, which is why short tests passed.

## Assumptions that hold

| Subject | Checked |
|---|---|
| Datagram AES-GCM | `DatagramLink` gives each random key to at most one session, and each direction has its own. The nonce is that session's batch counter. The rekeying limit is checked only when a message is sent, but probes alone cannot plausibly reach 2^32 batches. The header needs no associated data: its fields select the key, are the nonce, or shape the ciphertext. ACCP takes a copy of the reused nonce array, and allows encryption in place |
| Sealing | The constant nonce is safe, because the key follows from a salt that is an HMAC of the compressed plaintext. So a resumed session, or another zstd version, never encrypts two plaintexts under one key. The JDK's guard against a repeated key remembers only the last encryption, as `Primitives` assumes |
| Ed25519 | Threads share an ACCP key under a read lock. Every other signed message has a small fixed bound. `Ed25519Test` already compares edge cases with Go |
| Node TLS | `Handshake` authenticates the certificate again after TLS, so resumption cannot skip a revocation. Netty asks the key manager at each handshake, and caches by the identity of key and certificate |
| Netty UDP | Epoll is level-triggered in 4.2, so `ReadBufferAllocator` may stop early. Netty splits GRO packets and delivers them before the next read, so one buffer suffices. A failed send drops one packet and keeps the channel open |
| fsync | `O_DIRECT` alone is not durable, and the log and vote writers sync after it. New names are followed by a sync of their directory |
| C2SP | Key ids, checkpoint lines and the proof layout match. The `extra` line is trusted only through the proof |
| Syslog framing | Octet counts, frames across TLS records, and messages far over 8,192 bytes |

## Known deviations

- FHIR says that a read returns the server's `id`. The gateway returns the logged bytes, whose hash the receipt proves. A create always
  answers with an OperationOutcome, which carries the receipt, although FHIR reserves that for a `Prefer` header. `_format` is ignored.
- C2SP recommends a key name equal to the origin, and no extension lines. A quorum needs one name per member, and the extension line
  binds the block. Go's `note.Open` takes at most 100 signature lines, so 100 signers leave no room for a witness.
- The JDK aligns direct writes to `f_frsize`. Where that exceeds 4 KiB, writes fail; nothing is lost.
- open(2) advises against mixing direct writes with buffered reads, which the open segment does. It relies on the kernel to invalidate
  the cached page; a stale one would fail a record's checksum.
- A renewal between Netty's two calls to the key manager fails that one handshake.
- The gateway does not sync the parent of its data directory when it creates it.

## Not checked

The native code of BoringSSL and AWS-LC, Bouncy Castle's HPKE, zstd, RocksDB, and the cipher suites that RFC 5425 and RFC 9662 require.

# Datagrams for votes, chunks and forwarded bundles

## Problem

At 2% loss, a 14 KB chunk on TCP meets a retransmission one time in five, and the hop from the home node to the leader has no
quorum to hide it. The aim was to take retransmission off the append path, at no more CPU than TLS over TCP.

Every figure here is a single run on one 32-core AMD EPYC virtual machine that other work kept at the load average shown. Read
differences under 2x as ties.

## The secure channel

CPU time in microseconds to encrypt and decrypt one message, from throwaway loops (load 8):

| Option | 170 bytes | 14.4 KB | Notes |
|---|---|---|---|
| QUIC datagrams (Netty, quiche; GSO and GRO) | 38 to 50 | 70 to 96 | Includes the kernel and the pacing timer, which alone measured 41, so the first figure says little. Eleven packets cost 32 to 45 more than one |
| JDK DTLS 1.2, one record per packet | 2.0 to 3.0 | 32 to 35 (11 records, computed) | No DTLS 1.3, and a second handshake to manage |
| AES-GCM per packet, AWS-LC | 0.8 to 1.1 | 14 to 18 (11 packets, computed) | |
| AES-GCM per batch, JDK | 1.1 to 1.3 | 4.4 to 6.1 | **300** for the first 1,760 messages, until C2 compiles the intrinsic |
| AES-GCM per batch, AWS-LC | 0.8 to 1.1 | 5.4 to 5.8 | 20 for the first 1,760. **Chosen** |

Encrypting before fragmenting is three times cheaper than encrypting each packet. The price is that parity is computed per peer
and that fragments are unauthenticated until their batch is whole, as TCP segments are under TLS; a random token keeps hosts off
the path out. Netty's BoringSSL binding has no TLS key exporter, so each side draws its key and sends it over the TLS
connection, as SDES does for SRTP.

## Parity

Parity is the least that meets a loss probability under the measured loss rate. A chunk gets 3%, which is one parity fragment
for 11 at 2% loss; the node then sent 2.32 bytes per block byte at `k` = 22 and 2.10 without loss, so meeting 2.3 needs a larger
`k`. Votes get none while 6 nodes are spare. Repeating earlier votes in the next datagram was not built: the repeat would arrive
no sooner than the next block's vote, which covers it anyway. With few nodes up, copies go in the same system call instead.
Forwarded bundles get 10^-5, and because real loss comes in bursts they also go again over TCP unless acknowledged.

## Results

`auditlog bench`, p50 / p99:

| Cluster | Load | TCP | Datagrams |
|---|---|---|---|
| 7 members, `wan`, 500/s | 65 | 191 / 378 ms | 121 / 189 ms |
| The same, again | 150 | 336 / 742 ms | 210 / 513 ms |
| 7 members, `wan`, 1,500/s; the switch was 40 to 63 ms late at p99 | 115 | 9,380 / 16,540 ms | 342 / 1,965 ms |
| 8 members, loopback, 6,000/s | 123 | 347 / 1,364 ms; 0.59 CPU-s per 1,000 | 565 / 4,805 ms; 0.54 |
| 6 members, loopback, 4,000/s | 136 | 338 / 1,041 ms; 0.54 CPU-s per 1,000 | 598 / 4,106 ms; 0.58 |

docs/transport.md has one node's figures without consensus. In that benchmark's profile the kernel takes 51% of the CPU time,
AES-GCM about 8%, and context switches and wake-ups about 20%, so the remaining gain lies in fewer messages per block.

## What failed

- **On a starved loopback cluster, datagrams are worse than TCP at p99** and no cheaper. Batches are lost there, presumably
  when a descheduled node's socket buffer overflows. The estimator takes that for link loss, and with 32 KB datagrams one parity
  fragment doubles a message: parity was 27 to 32% of the datagram bytes. Open; a window that shrinks on burst loss is the next
  thing to try.
- The first estimator also saw loss on a lossless path, because the sender counted a batch's parity and the receiver did not.
  Both now count up to the last data fragment.
- Netty's buffer leak sampling cost about 3% of the transport's CPU time, and is off outside tests.
- A benchmark with all 45 nodes sending overloaded the user-space switch, so the benchmark has one node and 44 peers. Even so the
  switch could not carry it over TCP (233 and 293 ms late at p99, 95% of the chunks undelivered), so there is no valid TCP figure
  under loss at this rate. One repeat over UDP at load 135 failed in the same way (713 ms late): the circuit breakers tripped and
  the traffic moved to TCP.
- Pacing was not built. A node's burst per block is about 700 KB, under 6 ms at 1 Gbit/s.

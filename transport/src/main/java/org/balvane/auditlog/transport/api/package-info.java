/**
 * The protocol between a client and a node. A frame is a version byte (1), a 64-bit request id, a tag byte and a
 * {@code Request} or {@code Response} in the canonical encoding. A malformed frame closes its connection, and any
 * request may get a refusal.
 *
 * <p>A node serves a connection one page at a time, from 128 KiB growing to 4 MiB. All readers share 16 MiB; beyond
 * that, pages shrink to 32 KiB and a reader that takes no page for 5 s is disconnected. Beyond 32 MiB, members that
 * hold pages wait. While blocks take 400 ms or more, each reader gets about 500 KB/s, so that appends come first.
 */
package org.balvane.auditlog.transport.api;

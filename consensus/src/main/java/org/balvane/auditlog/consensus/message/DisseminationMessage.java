package org.balvane.auditlog.consensus.message;

/** A message that carries the payload of a new block, or asks for a part of it. */
public sealed interface DisseminationMessage extends Message
        permits Chunk, Proposal, ChunkRequest, RelayReport, ChunkReply {}

package main

// record is a decoded control record of a payload.
type record interface {
	// applyRecord verifies the record in the block with the given header, and updates state.
	applyRecord(state *shardState, header *blockHeader)
}

type termVote struct {
	voter                  int
	lock                   *blockID
	encodedLock, signature []byte
}

type prepareCertificate struct {
	block        blockID
	encodedBlock []byte
	signatures   memberSignatures
}

type election struct {
	candidacy        candidacy
	encodedCandidacy []byte
	votes            []termVote
	highestLock      *prepareCertificate
}

type clientCertificate struct {
	client                clientID
	key                   publicKey
	signedPart, signature []byte
}

type clientRevocation struct {
	client     clientID
	signedPart []byte
	adminKey   publicKey
	signature  []byte
}

type report struct {
	observer, epoch, window, clockMillis     int
	fresh, lagging                           memberSet
	term                                     uint64
	isLeaderSlow                             bool
	roundTripsMillis, observation, signature []byte
}

type anchor struct {
	checkpoint checkpoint
	signatures memberSignatures
}

func (d *decoder) readRecord() record {
	tag := d.readU8()
	start := d.remaining
	switch tag {
	case 0:
		return election{d.readCandidacy(), d.getBytesSince(start),
			readList(d, maximumMemberCount, (*decoder).readTermVote), readOptional(d, (*decoder).readPrepareCertificate)}
	case 1:
		return clientCertificate{d.readClientID(), d.readPublicKey(), d.getBytesSince(start), d.readSignature()}
	case 2:
		return d.readReport()
	case 3:
		return d.readEvidence()
	case 4:
		return d.readSignedConfiguration()
	case 5:
		return anchor{d.readCheckpoint(), d.readMemberSignatures()}
	case 6:
		return ledgerUpgrade{d.readU32(), d.readLedgerVersion(), d.getBytesSince(start), d.readMemberSignatures()}
	case 7:
		return clientRevocation{d.readClientID(), d.getBytesSince(start), d.readPublicKey(), d.readSignature()}
	case 8:
		return certificateRevocation{d.readCertificateHolder(), d.readInt64(), d.getBytesSince(start), d.readPublicKey(), d.readSignature()}
	case 9:
		return d.readCustodyCertificate()
	case 14:
		return pendingConfiguration{d.readSignedConfiguration(), d.getBytesSince(start)}
	case 15:
		return d.readReadiness()
	case 18:
		return d.readCustodyClaim()
	default:
		require(tag == 10, "record tag %d is unknown", tag)
		return expiryCertificate{d.readRangeDescriptor(), d.readU32(), d.getBytesSince(start), d.readMemberSignatures()}
	}
}

func (d *decoder) readTermVote() termVote {
	voter := d.readU16()
	start := d.remaining
	return termVote{voter, readOptional(d, (*decoder).readBlockID), d.getBytesSince(start), d.readSignature()}
}

func (d *decoder) readPrepareCertificate() prepareCertificate {
	start := d.remaining
	return prepareCertificate{d.readBlockID(), d.getBytesSince(start), d.readMemberSignatures()}
}

func (d *decoder) readReport() (r report) {
	r.observer = d.readU16()
	start := d.remaining
	r.epoch, r.window, r.clockMillis = d.readU32(), d.readInt64(), d.readInt64()
	r.fresh, r.lagging, r.term, r.isLeaderSlow = d.readMemberSet(), d.readMemberSet(), d.readU64(), d.readBool()
	if flags := d.readUnsigned(1, 3); flags&2 != 0 {
		r.roundTripsMillis = d.readRaw(int(d.readUnsigned(1, maximumMemberCount)))
		require(len(r.roundTripsMillis) > 0, "the report's round trip count is 0")
	}
	r.observation, r.signature = d.getBytesSince(start), d.readSignature()
	return r
}

func (e election) applyRecord(state *shardState, header *blockHeader) {
	keys, encodedOrigin := state.chain.getConfiguration(header.epoch).signingKeys, state.origin.encodeBinary()
	require(e.candidacy == header.candidacy, "the election is not for the header's epoch, term, leader and boot id")
	require(len(e.votes) >= keys.getQuorumSize(), "the election has %d votes, expected at least %d", len(e.votes), keys.getQuorumSize())
	if parent := state.header; parent.height == 0 || parent.epoch < header.epoch {
		require(e.highestLock == nil, "the first block of epoch %d has a highest_lock", header.epoch)
	} else {
		require(e.highestLock != nil && e.highestLock.block == parent.getID(), "highest_lock does not name the parent")
		keys.verifyQuorum(buildMessage(tagPrepare, encodedOrigin, e.highestLock.encodedBlock), e.highestLock.signatures)
	}
	for index, vote := range e.votes {
		require(index == 0 || e.votes[index-1].voter < vote.voter, "voter %d is out of order", vote.voter)
		require(vote.lock == nil || e.highestLock != nil && !vote.lock.isAbove(e.highestLock.block),
			"the lock of voter %d is above highest_lock", vote.voter)
		keys.verifySignature(vote.voter, buildMessage(tagTermVote, encodedOrigin, e.encodedCandidacy, vote.encodedLock), vote.signature)
	}
	state.reputation.startTerm(&state.header, header.leader)
	if state.centrality != nil && !state.header.isTermRenewedBy(header.leader) {
		state.centrality.tenureStartWindow = state.reputation.window
	}
}

func (c clientCertificate) applyRecord(state *shardState, header *blockHeader) {
	configuration := state.chain.getConfiguration(header.epoch)
	_, isRegistered := state.clientKeys[c.client]
	_, isRevokedByMember := state.revocations[c.client]
	isRevoked := configuration.revokedClients[c.client] || isRevokedByMember
	require(!isRegistered && !isRevoked, "client %+v is already registered, or revoked", c.client)
	message := buildMessage(tagClientCertificate, state.origin.genesisHash[:], c.signedPart)
	configuration.adminKeys.verifySignature(c.client.member, message, c.signature)
	state.verifyCapacityForClient(c.client.member)
	state.clientKeys[c.client] = c.key
}

func (r clientRevocation) applyRecord(state *shardState, header *blockHeader) {
	require(state.ledgerVersion >= firstVersionWithRevocations, "ledger version %d has no revocation records", state.ledgerVersion)
	_, isRevoked := state.revocations[r.client]
	require(!isRevoked, "client %+v is already revoked", r.client)
	message := buildMessage(tagClientRevocation, state.origin.genesisHash[:], r.signedPart)
	adminKeys := state.chain.getConfiguration(header.epoch).adminKeys
	adminKeys.verifySignature(r.client.member, message, r.signature)
	require(r.adminKey == adminKeys[r.client.member], "the revocation names another admin key")
	state.addRevocation(r.client, header.epoch)
	delete(state.clientKeys, r.client)
}

func (r report) applyRecord(state *shardState, header *blockHeader) {
	require(r.epoch == header.epoch, "the report has epoch %d, expected %d", r.epoch, header.epoch)
	require(len(r.roundTripsMillis) == 0 || state.ledgerVersion == onlyVersionWithRoundTrips && len(r.roundTripsMillis) == len(state.chain.getNewest().memberNames),
		"the report has %d round trips at ledger version %d", len(r.roundTripsMillis), state.ledgerVersion)
	message := buildMessage(tagReport, state.origin.encodeBinary(), r.observation)
	keys, openWindow := state.chain.getConfiguration(r.epoch).signingKeys, state.reputation.window
	keys.verifySignature(r.observer, message, r.signature)
	if state.ledgerVersion >= firstVersionWithReported && r.window > 0 {
		state.reported.add(r.observer)
	}
	state.reputation.applyReport(r, header, keys.getQuorumSize())
	if r.roundTripsMillis != nil {
		state.centrality.roundTripsMillis[r.observer] = r.roundTripsMillis
	}
	if state.reputation.window > openWindow {
		state.settleCentralLeader(header.leader)
	}
}

func (e evidence) applyRecord(state *shardState, _ *blockHeader) {
	accused := state.chain.verifyEvidence(e)
	isReplaced := state.chain[e.first.epoch].memberNames[accused] != state.chain.getNewest().memberNames[accused]
	require(!isReplaced && !state.reputation.members[accused].isBanned, "member %d is replaced or already banned", accused)
	state.reputation.members[accused].isBanned = true
}

func (next signedConfiguration) applyRecord(state *shardState, _ *blockHeader) {
	state.verifyExtension(next.configuration)
	previous := state.chain.getNewest()
	if state.pending != nil || next.changesVoters(previous) {
		state.activatePendingChange(next.configuration)
	}
	state.chain = state.chain.addSuccessor(next)
	for member, name := range previous.memberNames {
		isReplaced := name != next.memberNames[member]
		if previous.voters.contains(member) && (isReplaced || !next.voters.contains(member)) {
			state.ranges.holders.remove(member)
		}
		if isReplaced {
			state.reputation.members[member] = memberReputation{score: initialScore}
			for number := 0; number <= next.shardCount; number++ {
				delete(state.cutoffs, certificateHolder{member, number})
			}
		}
	}
	for client := range state.clientKeys {
		if next.revokedClients[client] || next.memberNames[client.member] != previous.memberNames[client.member] ||
			next.adminKeys[client.member] != previous.adminKeys[client.member] {
			delete(state.clientKeys, client)
		}
	}
}

func (a anchor) applyRecord(state *shardState, _ *blockHeader) {
	require(a.checkpoint.origin != state.origin, "the anchor is of this shard")
	state.chain.verifyCheckpoint(a.checkpoint, a.signatures)
	shard, next := a.checkpoint.origin.shard, anchorPosition{a.checkpoint.epoch, int(a.checkpoint.height)}
	previous, exists := state.anchors[shard]
	require(!exists || next.epoch > previous.epoch || next.epoch == previous.epoch && next.height > previous.height,
		"the anchor of shard %d is not above the previous one", shard)
	state.anchors[shard] = next
}

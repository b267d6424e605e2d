package main

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// shardState is the state after the block with the given header, whose height is 0 at genesis.
type shardState struct {
	origin        origin
	header        blockHeader
	chain         configurationChain
	tree          merkleTree
	clientKeys    map[clientID]publicKey
	producers     map[producerID]producerState
	ledgerVersion int
	revocations   map[clientID]revocation // By revocation records; a configuration has its own list.
	anchors       map[int]anchorPosition
	reputation    *reputation
	centrality    *centrality // Nil except in ledger version 3.
	ranges        certifiedRanges
	cutoffs       map[certificateHolder]int
	reported      memberSet
	pending       *pendingChange
}

// revocation has the epoch of its record, and the number of its member's earlier ones.
type revocation struct{ epoch, index int }

type anchorPosition struct{ epoch, height int }

// readStart decodes and verifies the body of a START record.
func readStart(d *decoder, genesis configurationChain) *shardState {
	s := createGenesisState(genesis, d.readOrigin())
	if !d.readBool() {
		return s
	}
	return s.restoreSnapshot(d)
}

func createGenesisState(genesis configurationChain, shardOrigin origin) *shardState {
	s := &shardState{origin: shardOrigin, chain: genesis, clientKeys: map[clientID]publicKey{}, producers: map[producerID]producerState{}}
	s.revocations, s.anchors = map[clientID]revocation{}, map[int]anchorPosition{}
	s.reputation = createReputation(genesis[0])
	s.setLedgerVersion(genesis.getInitialLedgerVersion())
	s.verifyExtension(genesis[0])
	s.cutoffs = map[certificateHolder]int{}
	genesis.verifyOrigin(s.origin)
	s.header = s.createGenesisHeader()
	return s
}

// restoreSnapshot decodes and verifies a Snapshot into the genesis state s, which it returns.
func (s *shardState) restoreSnapshot(d *decoder) *shardState {
	certified := d.readCertifiedHeader()
	s.header, s.tree = certified.blockHeader, merkleTree{d.readU64(), readList(d, 62, (*decoder).readHash)}
	s.chain = d.readSuccessors(s.chain, configurationChain.addSuccessor)
	require(certified.origin == s.origin, "the snapshot is of %s, expected %s", certified.origin, s.origin)
	s.chain.verifyCertifiedHeader(certified)
	require(len(s.tree.frontier) == bits.OnesCount64(s.tree.size), "the frontier does not fit tree_size %d", s.tree.size)
	s.verifyTree(&s.header)
	s.restoreSections(decodeAll(d.readBytes(), func(d *decoder) [][]byte {
		require(bytes.Equal(d.readRaw(2), buildMessage(tagLedgerState)), "the state has an unknown prefix")
		return readList(d, anyCount, (*decoder).readBytes)
	}))
	return s
}

func (s *shardState) restoreSections(sections [][]byte) {
	require(computeStateHash(sections) == s.header.stateHash, "the state does not match state_hash")
	newest := s.chain.getNewest()
	require(len(sections) > 0 && bytes.HasPrefix(sections[0], newest.hash[:]), "section 0 lacks the hash of epoch %d", newest.epoch)
	s.setLedgerVersion(decodeAll(sections[0][len(newest.hash):], (*decoder).readStateVersion))
	memberCount, sectionsPerMember := len(newest.memberNames), 2
	if s.ledgerVersion >= firstVersionWithRevocations {
		sectionsPerMember = 3
	}
	memberSectionsEnd := 3 + sectionsPerMember*memberCount
	expectedCount := memberSectionsEnd
	if s.ledgerVersion == onlyVersionWithRoundTrips || s.ledgerVersion >= firstVersionWithRanges {
		expectedCount++
	}
	if s.ledgerVersion >= firstVersionWithCutoffs {
		expectedCount += 2
	}
	if s.ledgerVersion >= firstVersionWithMemberChanges {
		expectedCount++
	}
	if s.ledgerVersion >= firstVersionWithComplaints {
		expectedCount++
	}
	require(len(sections) == expectedCount, "the state has %d sections, expected %d", len(sections), expectedCount)
	for d := (&decoder{sections[1]}); len(d.remaining) > 0; {
		shard := d.readInt64()
		s.anchors[shard] = anchorPosition{d.readU32(), d.readInt64()}
	}
	s.reputation = decodeAll(sections[2], func(d *decoder) *reputation { return d.readReputation(memberCount) })
	s.reputation.voters = newest.voters
	if s.ledgerVersion == onlyVersionWithRoundTrips {
		s.centrality = decodeAll(sections[memberSectionsEnd], func(d *decoder) *centrality { return d.readCentrality(memberCount) })
	}
	if s.ledgerVersion >= firstVersionWithRanges {
		s.ranges = decodeAll(sections[memberSectionsEnd], (*decoder).readCertifiedRanges)
	}
	if s.ledgerVersion >= firstVersionWithCutoffs {
		s.restoreCutoffs(sections[memberSectionsEnd+1])
		s.reported = decodeAll(sections[memberSectionsEnd+2], (*decoder).readMemberSet)
	}
	if s.ledgerVersion >= firstVersionWithMemberChanges && len(sections[memberSectionsEnd+3]) > 0 {
		s.pending = decodeAll(sections[memberSectionsEnd+3], (*decoder).readPendingChange)
	}
	if s.ledgerVersion >= firstVersionWithComplaints {
		decodeAll(sections[memberSectionsEnd+4], s.reputation.readComplaintBudgets)
	}
	for member, section := range sections[3+2*memberCount : memberSectionsEnd] {
		for d := (&decoder{section}); len(d.remaining) > 0; {
			client := clientID{member, d.readInt64()}
			s.revocations[client] = revocation{d.readU32(), d.readU32()}
		}
	}
	for member := range newest.memberNames {
		for d := (&decoder{sections[3+2*member]}); len(d.remaining) > 0; {
			client := clientID{member, int(d.readU64())}
			s.clientKeys[client] = d.readPublicKey()
		}
		for d := (&decoder{sections[4+2*member]}); len(d.remaining) > 0; {
			producer := d.readProducerID()
			require(producer.client.member == member, "the section of member %d holds producer %+v", member, producer)
			s.producers[producer] = d.readProducerState()
		}
	}
}

func (s *shardState) verifyTree(header *blockHeader) {
	require(s.tree.size == header.treeSize && s.tree.computeRoot() == header.treeRoot,
		"the tree of size %d does not match tree_size %d and tree_root", s.tree.size, header.treeSize)
}

// verifyHeader implements steps 1 to 3 of "Verifying a segment", as far as they need no payload.
func (s *shardState) verifyHeader(header signedHeader) {
	parent := &s.header
	require(header.origin == s.origin, "the block is of %s, expected %s", header.origin, s.origin)
	require(header.height == parent.height+1 && header.parentHash == parent.hash,
		"the block is not the child of the block at height %d", parent.height)
	require(header.epoch == s.chain.getNewest().epoch, "the block has epoch %d, expected %d", header.epoch, s.chain.getNewest().epoch)
	s.chain.verifySignedHeader(header)
	if header.height == header.startHeight {
		require(header.term > parent.term, "term %d is not above the parent's term %d", header.term, parent.term)
	} else {
		require(parent.height > 0 && header.leadership == parent.leadership && parent.handover == handoverNone,
			"the block neither starts a term nor continues its parent's")
	}
}

// applyPayload implements the rest of steps 3 to 8.
func (s *shardState) applyPayload(header *blockHeader, p *payload) {
	startsTerm, hasConfiguration := header.height == header.startHeight, false
	require(!startsTerm || len(p.records) > 0 && len(p.bundles) == 0, "the first block of a term has bundles or no records")
	successor, isAnchored := noMember, map[origin]bool{}
	if header.handover == handoverRemote && !startsTerm {
		successor = s.findCentralSuccessor(header.leader, s.header.eligible)
	}
	for index, r := range p.records {
		_, isElection := r.(election)
		require(isElection == (startsTerm && index == 0), "record %d: exactly the first record of a term must be an election", index)
		_, hasConfiguration = r.(signedConfiguration)
		require(!hasConfiguration || index == len(p.records)-1 && len(p.bundles) == 0, "a record or bundle follows the configuration")
		if a, isAnchor := r.(anchor); isAnchor {
			require(!isAnchored[a.checkpoint.origin], "the block has two anchors of %s", a.checkpoint.origin)
			isAnchored[a.checkpoint.origin] = true
		}
		r.applyRecord(s, header)
	}
	require(hasConfiguration == (header.handover == handoverConfiguration), "handover %d does not fit the records", header.handover)
	for _, b := range p.bundles {
		s.applyBundle(b)
	}
	for _, leafHash := range p.leafHashes {
		s.tree.appendLeaf(leafHash)
	}
	s.verifyTree(header)
	s.verifySummary(header, p, successor)
}

func (s *shardState) applyBundle(b bundle) {
	expected, exists := s.producers[b.producer]
	if !exists {
		s.verifyCapacityForProducer(b.producer.client)
	}
	if s.ledgerVersion >= firstVersionWithNonces {
		copy(expected.previousLeafHash[sessionNonceOffset:], b.first.previousLeafHash[sessionNonceOffset:])
	}
	require(b.first == expected, "the bundle at sequence %d does not continue producer %+v", b.first.sequence, b.producer)
	for _, key := range b.keys {
		keyHash := computeHash(key)
		shard := int(binary.BigEndian.Uint64(keyHash[:]) % uint64(s.chain[0].shardCount))
		require(shard == s.origin.shard, "key %q routes to shard %d, expected %d", key, shard, s.origin.shard)
	}
	clientKey, isRegistered := s.clientKeys[b.producer.client]
	require(isRegistered, "client %+v is not registered", b.producer.client)
	require(clientKey.isSignatureValid(buildMessage(tagBundle, s.origin.encodeBinary(), b.next.previousLeafHash[:]), b.signature),
		"the signature of the bundle at sequence %d of producer %+v is invalid", b.first.sequence, b.producer)
	s.producers[b.producer] = b.next
}

package main

const (
	newestLedgerVersion             = 4
	firstVersionWithRevocations     = 2
	firstVersionWithStreamQuota     = 2
	firstVersionWithLeaderExemption = 2
	onlyVersionWithRoundTrips       = 3
	firstVersionWithNonces          = 3
	firstVersionWithCutoffs         = 4
	firstVersionWithReported        = 4
	firstVersionWithExtension       = 4
	firstVersionWithMemberChanges   = 4
	firstVersionWithComplaints      = 4
	genesisVersionPrefix            = "ledger-version"
)

type ledgerUpgrade struct {
	epoch, version int
	signedPart     []byte
	signatures     memberSignatures
}

func (d *decoder) readLedgerVersion() int {
	version := d.readU16()
	require(version >= 1 && version <= newestLedgerVersion, "ledger version %d is not in 1 to %d", version, newestLedgerVersion)
	return version
}

func (chain configurationChain) getInitialLedgerVersion() int {
	nonce := &decoder{chain[0].previousHash[:]}
	if string(nonce.readRaw(len(genesisVersionPrefix))) != genesisVersionPrefix {
		return 1
	}
	return nonce.readLedgerVersion()
}

// readStateVersion decodes the part of state section 0 that follows the configuration hash.
func (d *decoder) readStateVersion() int {
	if len(d.remaining) == 0 {
		return 1
	}
	version := d.readLedgerVersion()
	require(version > 1, "section 0 names ledger version 1")
	return version
}

func (u ledgerUpgrade) applyRecord(state *shardState, header *blockHeader) {
	require(u.epoch == header.epoch && u.version == state.ledgerVersion+1,
		"the upgrade has epoch %d and ledger version %d, expected %d and %d", u.epoch, u.version, header.epoch, state.ledgerVersion+1)
	message := buildMessage(tagLedgerUpgrade, state.origin.encodeBinary(), u.signedPart)
	state.chain.getConfiguration(u.epoch).signingKeys.verifyQuorum(message, u.signatures)
	state.setLedgerVersion(u.version)
}

func (s *shardState) setLedgerVersion(version int) {
	s.ledgerVersion = version
	s.centrality = nil
	if version == onlyVersionWithRoundTrips {
		s.centrality = createCentrality(len(s.reputation.members), s.reputation.window)
	}
}

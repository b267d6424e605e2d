package main

const (
	firstVersionWithRanges = 4
	fullCopySetting        = "full_copy_period_millis"
	minimumFullCopyMillis  = 1000
)

type rangeDescriptor struct {
	number, firstHeight, lastHeight, firstIndex, endIndex, timeMillis int
	encoded                                                           []byte
}

type custodyCertificate struct {
	descriptor                    rangeDescriptor
	epoch, memberCount, dataCount int
	custody                       []byte
	signatures                    memberSignatures
}

type indexCertificate struct {
	descriptor rangeDescriptor
	epoch      int
	signedPart []byte
	signatures memberSignatures
}

type rangeSeries struct {
	lastHeight, endIndex int
	statements           merkleTree
}

type certifiedRanges struct {
	indexed, coded rangeSeries
	holders        memberSet
}

func (d *decoder) readRangeDescriptor() rangeDescriptor {
	start := d.remaining
	r := rangeDescriptor{d.readInt64(), d.readInt64(), d.readInt64(), d.readInt64(), d.readInt64(), d.readInt64(), nil}
	d.readHash()
	d.readHash()
	r.encoded = d.getBytesSince(start)
	require(r.firstHeight <= r.lastHeight && r.lastHeight-r.firstHeight < 8192 && r.firstIndex <= r.endIndex && r.endIndex-r.firstIndex <= 1<<24,
		"range %d has too few or too many blocks or entries", r.number)
	return r
}

func (d *decoder) readCustodyCertificate() (c custodyCertificate) {
	start := d.remaining
	c.descriptor, c.epoch, c.memberCount, c.dataCount = d.readRangeDescriptor(), d.readU32(), d.readU8(), d.readU8()
	require(d.readUnsigned(4, 1<<30) > 0, "content_length is 0")
	d.readHash()
	c.custody, c.signatures = d.getBytesSince(start), d.readMemberSignatures()
	return c
}

func (d *decoder) readRangeSeries() rangeSeries {
	return rangeSeries{d.readInt64(), d.readInt64(), merkleTree{d.readU64(), readList(d, 62, (*decoder).readHash)}}
}

func (d *decoder) readCertifiedRanges() certifiedRanges {
	return certifiedRanges{d.readRangeSeries(), d.readRangeSeries(), d.readMemberSet()}
}

func (r certifiedRanges) encodeSection() []byte {
	e := new(encoder)
	for _, series := range []rangeSeries{r.indexed, r.coded} {
		e.writeInt(series.lastHeight, 8).writeInt(series.endIndex, 8)
		e.writeInt(int(series.statements.size), 8).writeInt(len(series.statements.frontier), 4)
		for _, root := range series.statements.frontier {
			e.writeRaw(root[:])
		}
	}
	return e.writeMemberSet(r.holders).output
}

func (s *rangeSeries) appendRange(r rangeDescriptor, statement []byte) {
	require(uint64(r.number) == s.statements.size && r.firstHeight == s.lastHeight+1 && r.firstIndex == s.endIndex,
		"range %d does not follow the %d ranges that end at height %d", r.number, s.statements.size, s.lastHeight)
	s.lastHeight, s.endIndex = r.lastHeight, r.endIndex
	s.statements.appendLeaf(hashLeaf(statement))
}

func (c *configuration) getRequiredHolderCount() int {
	quorumSize := c.signingKeys.getQuorumSize()
	return quorumSize + (len(c.signingKeys)-quorumSize+1)/2
}

// verifyHolders verifies that the voters of next hold enough of the coded history.
func (r certifiedRanges) verifyHolders(next *configuration) {
	holderCount := r.holders.intersect(next.voters).countMembers()
	require(r.coded.statements.size == 0 || holderCount >= next.getRequiredHolderCount(),
		"%d voters of epoch %d hold the coded history, expected %d", holderCount, next.epoch, next.getRequiredHolderCount())
}

func (c indexCertificate) applyRecord(state *shardState, header *blockHeader) {
	require(state.ledgerVersion >= firstVersionWithRanges, "ledger version %d has no index certificates", state.ledgerVersion)
	require(c.epoch == header.epoch, "the index certificate has epoch %d, expected %d", c.epoch, header.epoch)
	state.chain.getNewest().signingKeys.verifyQuorum(buildMessage(tagRangeIndex, state.origin.encodeBinary(), c.signedPart), c.signatures)
	state.ranges.indexed.appendRange(c.descriptor, c.descriptor.encoded)
}

func (c custodyCertificate) applyRecord(state *shardState, header *blockHeader) {
	require(c.epoch == header.epoch, "the custody certificate has epoch %d, expected %d", c.epoch, header.epoch)
	newest := state.chain.getNewest()
	require(newest.extension != nil, "epoch %d has no history policy", newest.epoch)
	fullCopyMillis, hasPolicy := newest.extension.settings[fullCopySetting]
	require(hasPolicy && state.reputation.timeMillis-c.descriptor.timeMillis >= max(int(fullCopyMillis), minimumFullCopyMillis),
		"no policy allows coding range %d at log time %d", c.descriptor.number, state.reputation.timeMillis)
	memberCount, quorumSize := len(newest.signingKeys), newest.signingKeys.getQuorumSize()
	require(c.memberCount == len(newest.memberNames) && c.dataCount == quorumSize-(memberCount-1)/3,
		"range %d has a code of %d of %d fragments", c.descriptor.number, c.dataCount, c.memberCount)
	holderCount := newest.getRequiredHolderCount()
	require(len(c.signatures) >= holderCount, "range %d has %d holders, expected at least %d", c.descriptor.number, len(c.signatures), holderCount)
	newest.signingKeys.verifyQuorum(buildMessage(tagCustody, state.origin.encodeBinary(), c.custody), c.signatures)
	state.ranges.coded.appendRange(c.descriptor, c.custody)
	state.ranges.holders = memberSet{}
	for member := range c.signatures {
		state.ranges.holders.add(member)
	}
}

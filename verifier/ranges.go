package main

const (
	firstVersionWithRanges = 4
	fullCopySetting        = "full_copy_period_millis"
	minimumFullCopyMillis  = 1000
	retentionSetting       = "retention_millis"
	acceptedExpirySetting  = "accepted_expiry_millis"
	holdSettingPrefix      = "hold_"
)

type rangeDescriptor struct {
	number, firstHeight, lastHeight, firstIndex, endIndex, timeMillis int
	encoded                                                           []byte
}

type custodyCertificate struct {
	descriptor       rangeDescriptor
	epoch, dataCount int
	custody          []byte
	signatures       memberSignatures
}

type expiryCertificate struct {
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
	coded                                    rangeSeries
	holders                                  memberSet
	expiredCount, expiredHeight, expiredSize int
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
	c.descriptor, c.epoch, c.dataCount = d.readRangeDescriptor(), d.readU32(), d.readU8()
	require(d.readUnsigned(4, 1<<30) > 0, "content_length is 0")
	d.readHash()
	c.custody, c.signatures = d.getBytesSince(start), d.readMemberSignatures()
	return c
}

func (d *decoder) readRangeSeries() rangeSeries {
	return rangeSeries{d.readInt64(), d.readInt64(), merkleTree{d.readU64(), readList(d, 62, (*decoder).readHash)}}
}

func (d *decoder) readCertifiedRanges() certifiedRanges {
	return certifiedRanges{d.readRangeSeries(), d.readMemberSet(), d.readInt64(), d.readInt64(), d.readInt64()}
}

func (r certifiedRanges) encodeSection() []byte {
	e := new(encoder)
	e.writeInt(r.coded.lastHeight, 8).writeInt(r.coded.endIndex, 8)
	e.writeInt(int(r.coded.statements.size), 8).writeInt(len(r.coded.statements.frontier), 4)
	for _, root := range r.coded.statements.frontier {
		e.writeRaw(root[:])
	}
	return e.writeMemberSet(r.holders).writeInt(r.expiredCount, 8).writeInt(r.expiredHeight, 8).writeInt(r.expiredSize, 8).output
}

func (s *rangeSeries) appendRange(r rangeDescriptor, statement []byte) {
	isContiguous := r.firstHeight == s.lastHeight+1 && r.firstIndex == s.endIndex
	require(uint64(r.number) == s.statements.size && (isContiguous || r.number == 0 && r.firstHeight > 0),
		"range %d does not follow the %d ranges that end at height %d", r.number, s.statements.size, s.lastHeight)
	s.lastHeight, s.endIndex = r.lastHeight, r.endIndex
	s.statements.appendLeaf(hashLeaf(statement))
}

func (c *configuration) findSetting(name string) (int, bool) {
	if c.extension == nil {
		return 0, false
	}
	value, isSet := c.extension.settings[name]
	return int(value), isSet
}

func (c expiryCertificate) applyRecord(state *shardState, header *blockHeader) {
	require(c.epoch == header.epoch, "the expiry certificate has epoch %d, expected %d", c.epoch, header.epoch)
	newest, r := state.chain.getNewest(), &state.ranges
	_, hasRetention := newest.findSetting(retentionSetting)
	cutoffMillis, _ := newest.findCutoff(state.reputation.timeMillis)
	require(hasRetention && c.descriptor.timeMillis < cutoffMillis,
		"no policy allows the expiry of range %d at log time %d", c.descriptor.number, state.reputation.timeMillis)
	require(c.descriptor.number >= r.expiredCount && uint64(c.descriptor.number)+1 < r.coded.statements.size,
		"range %d has expired already, or no coded range follows it", c.descriptor.number)
	newest.signingKeys.verifyQuorum(buildMessage(tagRangeExpiry, state.origin.encodeBinary(), c.signedPart), c.signatures)
	r.expiredCount, r.expiredHeight, r.expiredSize = c.descriptor.number+1, c.descriptor.lastHeight, c.descriptor.endIndex
}

func (c custodyCertificate) applyRecord(state *shardState, header *blockHeader) {
	require(c.epoch == header.epoch, "the custody certificate has epoch %d, expected %d", c.epoch, header.epoch)
	newest := state.chain.getNewest()
	fullCopyMillis, hasPolicy := newest.findSetting(fullCopySetting)
	require(hasPolicy && state.reputation.timeMillis-c.descriptor.timeMillis >= max(fullCopyMillis, minimumFullCopyMillis),
		"no policy allows coding range %d at log time %d", c.descriptor.number, state.reputation.timeMillis)
	require(c.dataCount == newest.getDataCount(), "range %d has k = %d, expected %d", c.descriptor.number, c.dataCount, newest.getDataCount())
	holderCount := newest.getRequiredHolderCount()
	require(len(c.signatures) >= holderCount, "range %d has %d holders, expected at least %d", c.descriptor.number, len(c.signatures), holderCount)
	newest.signingKeys.verifyQuorum(buildMessage(tagCustody, state.origin.encodeBinary(), c.custody), c.signatures)
	state.ranges.coded.appendRange(c.descriptor, c.custody)
	state.ranges.holders = memberSet{}
	if state.pending == nil {
		for member := range c.signatures {
			state.ranges.holders.add(member)
		}
	}
}

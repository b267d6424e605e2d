package main

import (
	"fmt"
	"strings"
)

// expiry is a member's verified statement that it deleted the blocks up to header.
type expiry struct {
	header    blockHeader
	member    int
	signers   *configuration // The configuration that holds the admin key of the signature.
	isRetired bool
}

// verifyExpiry verifies the record that docs/formats.md specifies under "Expiry records".
func verifyExpiry(genesis configurationChain, path string) expiry {
	file := readVersionedJSON(path)
	chain := genesis.addSuccessorsFromJSON(file)
	last := decodeAll(file.getBytes("checkpoint"), (*decoder).readCertifiedHeader)
	chain.verifyCertifiedHeader(last)
	newest, member := chain.getNewest(), int(file.getUnsigned("member"))
	message := fmt.Sprintf("auditlog expiry v1\n%d\n%s", file.getUnsigned("signed_at_millis"), last.getCheckpoint())
	newest.adminKeys.verifySignature(member, []byte(message), file.getRaw("signature", 64))
	return expiry{header: last.blockHeader, member: member, signers: newest}
}

func (e expiry) getMemberName() string {
	if e.signers == nil {
		return "the retention policy"
	}
	return e.signers.memberNames[e.member]
}

// findCutoff returns the log time before which the policy of c lets blocks be deleted at timeMillis, and whether c has a policy.
func (c *configuration) findCutoff(timeMillis int) (int, bool) {
	retentionMillis, hasPolicy := c.findSetting(retentionSetting)
	cutoffMillis := timeMillis - retentionMillis
	if c.extension != nil {
		for name, sinceMillis := range c.extension.settings {
			if strings.HasPrefix(name, holdSettingPrefix) {
				cutoffMillis, hasPolicy = min(cutoffMillis, int(sinceMillis)), true
			}
		}
	}
	return cutoffMillis, hasPolicy
}

// isAllowedInAnyBlock returns whether isAllowed holds for the configuration and the log time of a verified block.
func isAllowedInAnyBlock(segments []segmentResult, isAllowed func(*configuration, int) bool) bool {
	for _, result := range segments {
		for _, header := range result.headers {
			if isAllowed(result.chain.getConfiguration(header.epoch), header.timeMillis) {
				return true
			}
		}
	}
	return false
}

// keepsBlock returns whether the policy of c, which may be nil, keeps the block of header at timeMillis.
func (c *configuration) keepsBlock(header blockHeader, timeMillis int) bool {
	if c == nil {
		return false
	}
	cutoffMillis, hasPolicy := c.findCutoff(timeMillis)
	return hasPolicy && header.timeMillis >= cutoffMillis
}

// hasRetentionEnded returns whether, at any verified block, a retention had ended for last and no pending successor kept it.
func hasRetentionEnded(last blockHeader, segments []segmentResult) bool {
	for _, result := range segments {
		for index, header := range result.headers {
			active := result.chain.getConfiguration(header.epoch)
			_, hasRetention := active.findSetting(retentionSetting)
			if hasRetention && !active.keepsBlock(last, header.timeMillis) && !result.pending[index].keepsBlock(last, header.timeMillis) {
				return true
			}
		}
	}
	return false
}

// verifyPolicy verifies that the policies of the signer's epoch and of the log's last epoch allow the deletion, or that a retention has ended.
// The signer chooses its epoch, so only a quorum's setting in the newest known configuration can exempt it from the second.
func (e expiry) verifyPolicy(segments []segmentResult, newest *configuration) {
	if hasRetentionEnded(e.header, segments) {
		return
	}
	var active, pending *configuration
	var lastHeight uint64
	var endMillis int
	for _, result := range segments {
		for index, header := range result.headers {
			if header.height > lastHeight {
				active, pending = result.chain.getConfiguration(header.epoch), result.pending[index]
				lastHeight, endMillis = header.height, header.timeMillis
			}
		}
	}
	if active == nil {
		return
	}
	signed := e.signers
	if signed.epoch > active.epoch {
		signed = active
	}
	_, hasPolicy := signed.findCutoff(0)
	require(!hasPolicy || isAllowedInAnyBlock(segments, func(c *configuration, timeMillis int) bool {
		cutoffMillis, _ := c.findCutoff(timeMillis)
		return c.epoch == signed.epoch && e.header.timeMillis < cutoffMillis
	}), "the retention policy of epoch %d does not allow the expiry up to height %d", signed.epoch, e.header.height)
	isKept := active.keepsBlock(e.header, endMillis) || pending.keepsBlock(e.header, endMillis)
	acceptedMillis, isAccepted := newest.findSetting(acceptedExpirySetting)
	require(!isKept || isAccepted && e.header.timeMillis <= acceptedMillis,
		"no quorum has confirmed that the expiry up to height %d preceded the retention policy of epoch %d", e.header.height, active.epoch)
}

// findExpiry returns the lowest record that reaches startHeight, preferring those whose admin key is
// still its member's in newest. It returns nil if no record reaches that height.
func findExpiry(records []expiry, startHeight uint64, newest *configuration) (best *expiry) {
	for index := range records {
		record := &records[index]
		record.isRetired = record.signers.epoch < newest.epoch && (newest.memberNames[record.member] != record.getMemberName() ||
			newest.adminKeys[record.member] != record.signers.adminKeys[record.member])
		if record.header.height >= startHeight && (best == nil || best.isRetired && !record.isRetired ||
			best.isRetired == record.isRetired && record.header.height < best.header.height) {
			best = record
		}
	}
	return best
}

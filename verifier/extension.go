package main

import (
	"encoding/json"
	"sort"
)

// extensionFlag is set in the encoded shard_count of a configuration that ends in an Extension.
const extensionFlag = 0x8000

type extension struct {
	retired        memberSet
	settings       map[string]uint64
	recoveryPoints []recoveryPoint
}

// recoveryPoint says which receipts of earlier epochs the log of a restarted shard still holds.
type recoveryPoint struct {
	shard         int
	block         blockID
	certifiedSize uint64
	treeRoots     []hash
	lostSpans     []logSpan
}

type logSpan struct{ firstHeight, lastHeight, firstIndex, endIndex uint64 }

func (d *decoder) readLogSpan() logSpan {
	return logSpan{d.readU64(), d.readU64(), d.readU64(), d.readU64()}
}

func (d *decoder) readRecoveryPoint() recoveryPoint {
	point := recoveryPoint{d.readU16(), d.readBlockID(), d.readU64(), readList(d, 1024, (*decoder).readHash), readList(d, 1024, (*decoder).readLogSpan)}
	require(len(point.treeRoots) > 0, "the recovery point of shard %d has no tree root", point.shard)
	return point
}

// verifyRetained fails if a later epoch restarted the shard from a point that lacks the leaf which c has at index.
func (chain configurationChain) verifyRetained(c checkpoint, index uint64) {
	for _, later := range chain[c.epoch+1:] {
		if later.extension == nil {
			continue
		}
		for _, point := range later.extension.recoveryPoints {
			isCovered := point.shard != c.origin.shard || index < point.certifiedSize
			for _, root := range point.treeRoots {
				isCovered = isCovered || root == c.treeRoot
			}
			require(isCovered, "the receipt is proof of a loss: index %d of shard %d is beyond the recovery point of epoch %d", index, point.shard, later.epoch)
		}
	}
}

// isInLostSpan returns whether the last recovery point of shard lists index as lost.
func (chain configurationChain) isInLostSpan(shard int, index uint64) (isLost bool) {
	for _, epoch := range chain {
		if epoch.extension == nil {
			continue
		}
		for _, point := range epoch.extension.recoveryPoints {
			if point.shard == shard {
				isLost = false
				for _, span := range point.lostSpans {
					isLost = isLost || (index >= span.firstIndex && index < span.endIndex)
				}
			}
		}
	}
	return isLost
}

// restartTermGap separates the terms of a restarted shard from those of the branch that it has left.
const restartTermGap = 1 << 20

// verifyBlockRetained fails if h follows the point from which a later epoch restarted its shard, and is no block of that restart.
func (chain configurationChain) verifyBlockRetained(h blockHeader) {
	nextEpoch, restartTerm := h.epoch, uint64(0)
	if h.handover == handoverConfiguration {
		nextEpoch++
	}
	for _, recovery := range chain {
		if recovery.extension == nil {
			continue
		}
		for _, point := range recovery.extension.recoveryPoints {
			if point.shard != h.origin.shard {
				continue
			}
			p := point.block
			if p.term > restartTerm {
				restartTerm = p.term
			}
			restartTerm += restartTermGap
			isAfter := h.epoch > p.epoch || h.epoch == p.epoch && (h.term > p.term || h.term == p.term && h.height > p.height)
			require(recovery.epoch <= nextEpoch || h.term >= restartTerm || !isAfter,
				"the block at height %d is beyond the recovery point of epoch %d", h.height, recovery.epoch)
		}
	}
}

func (d *decoder) readExtension() *extension {
	e := &extension{d.readMemberSet(), map[string]uint64{}, nil}
	previousName := ""
	for count := d.readUnsigned(4, 64); count > 0; count-- {
		name := d.readString()
		require(namePattern.MatchString(name) && name > previousName, "setting %.70q is malformed or out of order", name)
		e.settings[name], previousName = d.readU64(), name
	}
	e.recoveryPoints = readList(d, 1024, (*decoder).readRecoveryPoint)
	require(len(e.settings)+len(e.recoveryPoints) > 0 || e.retired != memberSet{}, "the configuration extension is present but empty")
	return e
}

func appendShardCount(output []byte, shardCount uint64, encodedExtension []byte) []byte {
	require(shardCount < extensionFlag, "shard_count %d is not in 1 to 1024", shardCount)
	if encodedExtension != nil {
		shardCount |= extensionFlag
	}
	return appendUnsigned(output, shardCount, 2)
}

// encodeExtensionJSON returns nil if the extension of configuration is absent or empty.
func encodeExtensionJSON(configuration jsonObject) []byte {
	if _, isPresent := configuration["extension"]; !isPresent {
		return nil
	}
	object := configuration.getObject("extension")
	var retired memberSet
	for _, number := range getList[json.Number](object, "retired") {
		member := parseDecimal(number.String())
		require(member < maximumMemberCount, "the retired member %d is not below %d", member, maximumMemberCount)
		retired.add(int(member))
	}
	settings := object.getObject("settings")
	points := getList[string](object, "recovery_points")
	if len(settings)+len(points) == 0 && retired == (memberSet{}) {
		return nil
	}
	var names []string
	for name := range settings {
		names = append(names, name)
	}
	sort.Strings(names)
	output := new(encoder).writeMemberSet(retired).writeInt(len(names), 4).output
	for _, name := range names {
		output = appendUnsigned(appendBytes(output, []byte(name)), settings.getUnsigned(name), 8)
	}
	output = appendUnsigned(output, uint64(len(points)), 4)
	for _, text := range points {
		encoded := decodeBase64(text)
		decodeAll(encoded, (*decoder).readRecoveryPoint)
		output = append(output, encoded...)
	}
	return output
}

func (s *shardState) verifyExtension(c *configuration) {
	require(c.extension == nil || s.ledgerVersion >= firstVersionWithExtension,
		"the configuration of epoch %d has an extension, which ledger version %d lacks", c.epoch, s.ledgerVersion)
}

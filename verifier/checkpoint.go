package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
)

var (
	checkpointPattern    = regexp.MustCompile(`^auditlog/([0-9a-f]{64})/(\d+)\n(\d+)\n(\S+)\nblock/v1 (\d+) (\d+) (\S+)\n$`)
	signatureLinePattern = regexp.MustCompile(`^— ([^\pZ\x00-\x1f\x{85}+]+) (\S+)$`)
)

type origin struct {
	genesisHash hash
	shard       int
}

type checkpoint struct {
	origin     origin
	treeSize   uint64
	treeRoot   hash
	epoch      int
	height     uint64
	headerHash hash
}

func (d *decoder) readOrigin() origin { return origin{d.readHash(), d.readU16()} }

func (d *decoder) readCheckpoint() checkpoint {
	return checkpoint{d.readOrigin(), d.readU64(), d.readHash(), d.readU32(), d.readU64(), d.readHash()}
}

func (o origin) String() string { return fmt.Sprintf("auditlog/%x/%d", o.genesisHash, o.shard) }

func (o origin) encodeBinary() []byte { return appendUnsigned(o.genesisHash[:], uint64(o.shard), 2) }

func (c checkpoint) String() string {
	return fmt.Sprintf("%s\n%d\n%s\nblock/v1 %d %d %s\n",
		c.origin, c.treeSize, encodeBase64(c.treeRoot[:]), c.epoch, c.height, encodeBase64(c.headerHash[:]))
}

func (chain configurationChain) verifyOrigin(o origin) {
	require(o.genesisHash == chain[0].hash && o.shard < chain[0].shardCount, "%s is not a shard of this cluster", o)
}

func (chain configurationChain) verifyCheckpoint(c checkpoint, signatures memberSignatures) {
	chain.verifyOrigin(c.origin)
	chain.getConfiguration(c.epoch).signingKeys.verifyQuorum([]byte(c.String()), signatures)
}

func (c *configuration) getNoteKey(member, shard int) (name string, keyID []byte) {
	name = fmt.Sprintf("%s/%d", c.memberNames[member], shard)
	key := c.signingKeys[member]
	keyHash := computeHash([]byte(name), []byte{'\n', 1}, key[:])
	return name, keyHash[:4]
}

func parseCheckpoint(text string) checkpoint {
	fields := checkpointPattern.FindStringSubmatch(text)
	require(fields != nil, "%.200q is not a checkpoint", text)
	genesisHash, err := hex.DecodeString(fields[1])
	requireNoError(err)
	return checkpoint{
		origin{*(*hash)(genesisHash), int(parseDecimal(fields[2]))}, parseDecimal(fields[3]), decodeBase64Hash(fields[4]),
		int(parseDecimal(fields[5])), parseDecimal(fields[6]), decodeBase64Hash(fields[7]),
	}
}

// verifyNote returns the checkpoint of a signed note, which must be certified.
func (chain configurationChain) verifyNote(note string) checkpoint {
	text, signatureText, _ := strings.Cut(note, "\n\n")
	result := parseCheckpoint(text + "\n")
	require(strings.HasSuffix(signatureText, "\n"), "the note does not end in a signature line")
	lines := strings.Split(strings.TrimSuffix(signatureText, "\n"), "\n")
	require(len(lines) <= 256, "the note has %d signature lines, expected at most 256", len(lines))
	configuration, signatures := chain.getConfiguration(result.epoch), memberSignatures{}
	for _, line := range lines {
		fields := signatureLinePattern.FindStringSubmatch(line)
		require(fields != nil, "%.200q is not a signature line", line)
		value := decodeBase64(fields[2])
		require(len(value) >= 5, "the signature of %.70q has %d bytes, expected at least 5", fields[1], len(value))
		for member, memberName := range configuration.memberNames {
			if !configuration.voters.contains(member) || !strings.HasPrefix(fields[1], memberName) {
				continue
			}
			if name, keyID := configuration.getNoteKey(member, result.origin.shard); name == fields[1] && bytes.HasPrefix(value, keyID) {
				signatures.addSignature(member, value[len(keyID):])
			}
		}
	}
	chain.verifyCheckpoint(result, signatures)
	return result
}

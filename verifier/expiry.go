package main

import "fmt"

// expiry is a member's verified statement that it deleted the blocks up to header.
type expiry struct {
	header    blockHeader
	member    int
	signers   *configuration // The configuration that holds the admin key of the signature.
	isRetired bool
}

// verifyExpiry verifies the record that docs/storage.md specifies under "Retention".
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

func (e expiry) getMemberName() string { return e.signers.memberNames[e.member] }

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

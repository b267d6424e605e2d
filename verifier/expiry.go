package main

import "fmt"

// expiry is a member's verified statement that it deleted the blocks up to header.
type expiry struct {
	header     blockHeader
	memberName string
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
	return expiry{last.blockHeader, newest.memberNames[member]}
}

// findExpiry returns the lowest record that reaches startHeight, or nil if none does.
func findExpiry(records []expiry, startHeight uint64) (lowest *expiry) {
	for index, record := range records {
		if record.header.height >= startHeight && (lowest == nil || record.header.height < lowest.header.height) {
			lowest = &records[index]
		}
	}
	return lowest
}

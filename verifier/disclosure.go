package main

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"regexp"
	"time"
)

const maximumAncestorCount = 4096

var configurationsLinePattern = regexp.MustCompile(`\n— auditlog/configurations [^\n]*\n$`)

// verifyDisclosures returns the original data of each disclosure in a JSON Lines file.
func verifyDisclosures(chain configurationChain, path string) (entries [][]byte) {
	file := openFile(path)
	defer file.Close()
	verifier := newReceiptVerifier(chain)
	verifyLines(file, func(document jsonObject) {
		verifier.chain = verifier.chain.addSuccessorsFromNote(document.getObject("receipt").getString("checkpoint"))
		entries = append(entries, verifier.verifyDisclosure(document))
	})
	require(len(entries) > 0, "the file has no disclosure")
	return entries
}

func (v receiptVerifier) verifyDisclosure(document jsonObject) []byte {
	require(document.getUnsigned("version") == 1, "the disclosure has version %v, expected 1", document["version"])
	receipt, stored := document.getObject("receipt"), document.getBytes("stored_entry")
	certified := v.verifyReceiptObject(receipt)
	verifyReceiptCopy(document, receipt)
	proven := decodeAll(receipt.getBytes("leaf"), (*decoder).readLeaf)
	require(computeHash(stored) == proven.entryHash, "the SHA-256 of stored_entry is not the one in the receipt's leaf")
	member := proven.producer.client.member

	var block *blockHeader
	var appenders [][]byte
	if hasAnyField(document, "time", "member_name", "key", "entry", "headers") {
		block = v.chain.findBlock(document.getBytes("headers"), certified.origin, receipt.getUnsigned("index"))
		appenders = append(appenders, v.chain.computeAuthor(block.epoch, member))
	} else {
		// Without headers the entry's epoch is unknown, so any occupant of the member number may have appended it.
		for epoch, configuration := range v.chain[:certified.epoch+1] {
			if configuration.voters.contains(member) {
				appenders = append(appenders, v.chain.computeAuthor(epoch, member))
			}
		}
	}
	content, entryKey := entry{proven.key, stored}, document.getBytes("entry_key")
	if bytes.HasPrefix(stored, []byte(sealPrefix)) {
		content = openEntry(stored, entryKey, appenders)
	} else {
		require(len(entryKey) == 0, "entry_key is not empty, but the entry is not sealed")
	}
	keyHash := computeHash(content.key)
	keyShard := int(binary.BigEndian.Uint64(keyHash[:]) % uint64(v.chain[0].shardCount))
	require(keyShard == certified.origin.shard, "the entry is in shard %d, but its key routes to shard %d", certified.origin.shard, keyShard)
	if block != nil {
		for name, expected := range map[string]string{
			"time":        time.UnixMilli(int64(block.timeMillis)).UTC().Format("2006-01-02T15:04:05.000Z"),
			"member_name": v.chain[block.epoch].memberNames[member],
			"key":         encodeBase64(content.key),
			"entry":       encodeBase64(content.data),
		} {
			require(document.getString(name) == expected, "%s is not what the disclosure proves", name)
		}
	}
	return content.data
}

// verifyReceiptCopy checks the receipt that a document may repeat at its top level, where the note may lack the configurations.
func verifyReceiptCopy(document, receipt jsonObject) {
	names := []string{"shard", "index", "leaf", "proof", "checkpoint"}
	if !hasAnyField(document, names...) {
		return
	}
	shortNote := configurationsLinePattern.ReplaceAllLiteralString(receipt.getString("checkpoint"), "\n")
	for _, name := range names {
		isEqual := reflect.DeepEqual(document[name], receipt[name]) || name == "checkpoint" && document[name] == shortNote
		require(isEqual, "%s differs from that of receipt", name)
	}
}

// findBlock verifies consecutive headers that end in a certified one, and returns that of the block which added index.
func (chain configurationChain) findBlock(encodedHeaders []byte, shard origin, index uint64) *blockHeader {
	headers := decodeAll(encodedHeaders, func(d *decoder) []blockHeader {
		ancestors, last := readList(d, maximumAncestorCount, (*decoder).readHeader), d.readCertifiedHeader()
		require(last.origin == shard, "the headers are of %s, expected %s", last.origin, shard)
		chain.verifyCertifiedHeader(last)
		return append(ancestors, last.blockHeader)
	})
	var block *blockHeader
	for next := 1; next < len(headers); next++ {
		parent := headers[next-1]
		require(parent.hash == headers[next].parentHash, "the header at height %d is not the parent of the next", parent.height)
		if parent.treeSize <= index && index < headers[next].treeSize {
			block = &headers[next]
		}
	}
	require(block != nil && block.epoch == headers[len(headers)-1].epoch, "the headers do not certify the block that added index %d", index)
	return block
}

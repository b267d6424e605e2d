package main

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"strings"
)

var tlogProofPattern = regexp.MustCompile(`(?s)^c2sp\.org/tlog-proof@v1\nextra (\S+)\nindex (\d+)\n((?:\S+\n)*)\n(.*)$`)

// receiptVerifier remembers the checkpoints that it has verified, by the text of their notes, and what its receipts state.
type receiptVerifier struct {
	chain       configurationChain
	checkpoints map[string]checkpoint
	hashes      map[logPosition]hash
	// requiresStoredEntry is false for a disclosure, which carries its entry.
	requiresStoredEntry bool
}

// logPosition is an entry's index, a tree's size or a block's height, as kind says.
type logPosition struct {
	shard  int
	kind   string
	number uint64
}

func newReceiptVerifier(chain configurationChain) receiptVerifier {
	return receiptVerifier{chain, map[string]checkpoint{}, map[logPosition]hash{}, false}
}

// verifyReceipts returns the number of receipts in a JSON Lines or tlog-proof file.
func verifyReceipts(chain configurationChain, path string) (receiptCount int) {
	verifier := newReceiptVerifier(chain)
	verifier.requiresStoredEntry = true
	file := openFile(path)
	defer file.Close()
	input := bufio.NewReader(file)
	// A read error recurs when the file is read.
	if prefix, _ := input.Peek(64); bytes.HasPrefix(bytes.TrimPrefix(prefix, byteOrderMark), []byte("c2sp.org/")) {
		data, err := io.ReadAll(input)
		requireNoError(err)
		text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(bytes.TrimPrefix(data, byteOrderMark)))
		fields := tlogProofPattern.FindStringSubmatch(text)
		require(fields != nil, "the file is not a tlog-proof@v1 with an extra line")
		verifier.chain = chain.addSuccessorsFromNote(fields[4])
		verifier.verifyReceipt(decodeBase64(fields[1]), parseDecimal(fields[2]), strings.Fields(fields[3]), fields[4])
		return 1
	}
	verifyLines(input, func(receipt jsonObject) {
		verifier.verifyReceiptObject(receipt)
		receiptCount++
	})
	require(receiptCount > 0, "the file has no receipt")
	return receiptCount
}

func (v receiptVerifier) verifyReceiptObject(receipt jsonObject) checkpoint {
	certified := v.verifyReceipt(receipt.getBytes("leaf"), receipt.getUnsigned("index"),
		getList[string](receipt, "proof"), receipt.getString("checkpoint"))
	require(receipt.getUnsigned("shard") == uint64(certified.origin.shard), "shard differs from the checkpoint's shard %d", certified.origin.shard)
	return certified
}

func (v receiptVerifier) verifyReceipt(leaf []byte, index uint64, proofInBase64 []string, note string) checkpoint {
	certified, isVerified := v.checkpoints[note]
	if !isVerified {
		certified = v.chain.verifyNote(note)
		for _, other := range v.checkpoints {
			verifyEpochOrder(certified, other)
			verifyEpochOrder(other, certified)
		}
		v.checkpoints[note] = certified
	}
	var proof []hash
	for _, text := range proofInBase64 {
		proof = append(proof, decodeBase64Hash(text))
	}
	leafHash, shard := decodeAll(leaf, (*decoder).readLeaf).hash, certified.origin.shard
	verifyInclusion(leafHash, index, certified.treeSize, proof, certified.treeRoot)
	v.chain.verifyRetained(certified, index)
	require(!v.requiresStoredEntry || !v.chain.isInLostSpan(shard, index), "index %d of shard %d is in a range that a disaster recovery could not rebuild", index, shard)
	v.compareHash(logPosition{shard, "entry at index", index}, leafHash)
	v.compareHash(logPosition{shard, "tree of size", certified.treeSize}, certified.treeRoot)
	v.compareHash(logPosition{shard, "block at height", certified.height}, certified.headerHash)
	return certified
}

func (v receiptVerifier) compareHash(position logPosition, value hash) {
	earlier, exists := v.hashes[position]
	require(!exists || earlier == value, "the log of shard %d has forked: an earlier receipt has another %s %d",
		position.shard, position.kind, position.number)
	v.hashes[position] = value
}

// addSuccessorsFromNote extends chain by the configurations line of note, if it has one.
func (chain configurationChain) addSuccessorsFromNote(note string) configurationChain {
	_, rest, isPresent := strings.Cut(note, "\n\u2014 auditlog/configurations ")
	if !isPresent {
		return chain
	}
	value, _, _ := strings.Cut(rest, "\n")
	return chain.addSuccessorsFromBase64(value)
}

func verifyEpochOrder(older, newer checkpoint) {
	if older.origin == newer.origin && older.epoch < newer.epoch {
		require(older.height < newer.height && older.treeSize <= newer.treeSize,
			"the checkpoint of epoch %d at height %d does not precede that of epoch %d at height %d",
			older.epoch, older.height, newer.epoch, newer.height)
	}
}

// Command receipts verifies genesis-epoch receipts with Go's transparency-log libraries alone.
//
// Usage: receipts GENESIS RECEIPTS. It prints "true" or "false" for each line of RECEIPTS.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

type shard struct {
	Origin       string
	VerifierKeys []string `json:"verifier_keys"`
}

type receipt struct {
	Shard      int
	Index      int64
	Leaf       []byte
	Proof      []tlog.Hash
	Checkpoint string
}

func verifyReceipt(log shard, candidate receipt) error {
	var verifiers []note.Verifier
	for _, key := range log.VerifierKeys {
		verifier, err := note.NewVerifier(key)
		checkError(err)
		verifiers = append(verifiers, verifier)
	}
	checkpoint, err := note.Open([]byte(candidate.Checkpoint), note.VerifierList(verifiers...))
	if err != nil {
		return err
	}
	if quorum := 2*len(verifiers)/3 + 1; len(checkpoint.Sigs) < quorum {
		return fmt.Errorf("found %d signers; expected %d", len(checkpoint.Sigs), quorum)
	}
	lines := strings.Split(checkpoint.Text, "\n")
	if lines[0] != log.Origin {
		return fmt.Errorf("found origin %s; expected %s", lines[0], log.Origin)
	}
	size, err := strconv.ParseInt(lines[1], 10, 64)
	checkError(err)
	root, err := tlog.ParseHash(lines[2])
	checkError(err)
	return tlog.CheckRecord(candidate.Proof, size, root, candidate.Index, tlog.RecordHash(candidate.Leaf))
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	content, err := os.ReadFile(os.Args[1])
	checkError(err)
	var genesis struct{ Shards []shard }
	checkError(json.Unmarshal(content, &genesis))
	file, err := os.Open(os.Args[2])
	checkError(err)
	for scanner := bufio.NewScanner(file); scanner.Scan(); {
		var candidate receipt
		checkError(json.Unmarshal(scanner.Bytes(), &candidate))
		fmt.Println(verifyReceipt(genesis.Shards[candidate.Shard], candidate) == nil)
	}
}

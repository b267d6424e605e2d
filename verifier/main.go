// Command verifier checks receipts, disclosures, evidence, configuration chains and logs as docs/formats.md
// specifies them. It shares no code with auditlog and uses only the standard library, and the zstd program for compressed content.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const usage = "usage: verifier configurations|receipts|content|evidence|log GENESIS_JSON PATH"

// verifiers maps a kind of input to a function that returns the "result" of docs/formats.md.
var verifiers = map[string]func(genesisPath, path string) string{
	"configurations": func(genesisPath, path string) string {
		return fmt.Sprintf("%x", readGenesis(genesisPath).addSuccessorsFromJSON(readVersionedJSON(path)).getNewest().hash)
	},
	"receipts": func(genesisPath, path string) string {
		return fmt.Sprint(verifyReceipts(readChain(genesisPath), path))
	},
	"content": func(genesisPath, path string) string {
		return string(bytes.Join(verifyDisclosures(readChain(genesisPath), path), []byte("\n")))
	},
	"evidence": func(genesisPath, path string) string {
		file := readVersionedJSON(path)
		chain := readGenesis(genesisPath).addSuccessorsFromJSON(file)
		return fmt.Sprint(chain.verifyEvidence(decodeAll(file.getBytes("evidence"), (*decoder).readEvidence)))
	},
	"log": func(genesisPath, path string) string {
		chain := readChain(genesisPath)
		last, expired := verifyLog(readGenesis(genesisPath), chain.getNewest(), path)
		chain.verifyBlockRetained(last)
		result := fmt.Sprintf("%d %s", last.treeSize, encodeBase64(last.treeRoot[:]))
		if expired != nil {
			result += fmt.Sprintf(" from index %d; %s expired the earlier entries", expired.header.treeSize, expired.getMemberName())
			if expired.isRetired {
				result += " with an admin key that is now retired"
			}
		}
		return result
	},
}

// readChain returns genesis, extended by the configurations.json beside it if there is one.
func readChain(genesisPath string) configurationChain {
	chain := readGenesis(genesisPath)
	successorsPath := filepath.Join(filepath.Dir(genesisPath), "configurations.json")
	if _, err := os.Stat(successorsPath); errors.Is(err, fs.ErrNotExist) {
		return chain
	}
	return chain.addSuccessorsFromJSON(readVersionedJSON(successorsPath))
}

func verifyInput(kind, genesisPath, path string) (result string, err error) {
	err = catchFailure(func() { result = verifiers[kind](genesisPath, path) })
	return result, err
}

func main() {
	if len(os.Args) != 4 || verifiers[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	result, err := verifyInput(os.Args[1], os.Args[2], os.Args[3])
	if err != nil {
		fmt.Fprintln(os.Stderr, "not verified:", err)
		os.Exit(1)
	}
	fmt.Println(result)
}

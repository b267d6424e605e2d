package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	vectorDirectory = "../vectors/v1"
	genesisPath     = vectorDirectory + "/genesis.json"
)

func TestFrozenVectors(t *testing.T) {
	for _, set := range []string{"v1", "v2/new", "v2/upgraded", "v3/new", "v3/upgraded", "v4/new", "v4/upgraded", "v4/previous"} {
		t.Run(set, func(t *testing.T) { verifyVectorSet(t, filepath.Join("../vectors", set)) })
	}
}

func verifyVectorSet(t *testing.T, directory string) {
	cases := getList[jsonObject](readVersionedJSON(directory+"/cases.json"), "cases")
	if len(cases) == 0 {
		t.Fatal("cases.json has no cases")
	}
	for _, testCase := range cases {
		t.Run(testCase.getString("path"), func(t *testing.T) {
			result, err := verifyInput(testCase.getString("kind"), directory+"/genesis.json", filepath.Join(directory, testCase.getString("path")))
			t.Log(err)
			var located logError
			if errors.As(err, &located) {
				result = fmt.Sprint(located.firstBadIndex)
			}
			if (err == nil) != testCase["valid"] || result != testCase.getString("result") {
				t.Errorf("valid=%v result=%q, expected valid=%v result=%q", err == nil, result, testCase["valid"], testCase["result"])
			}
		})
	}
}

func TestEditedVectors(t *testing.T) {
	for _, testCase := range getList[jsonObject](readVersionedJSON("../vectors/edits.json"), "cases") {
		kind := testCase.getString("kind")
		t.Run(kind+": "+testCase.getString("name"), func(t *testing.T) {
			text := string(readFile("../vectors/" + testCase.getString("path")))
			for _, pair := range getList[[]any](testCase, "replacements") {
				text = strings.ReplaceAll(text, pair[0].(string), pair[1].(string))
			}
			path := filepath.Join(t.TempDir(), "edited")
			requireNoError(os.WriteFile(path, []byte(text), 0o600))
			_, err := verifyInput(strings.Replace(kind, "disclosure", "content", 1), "../vectors/"+testCase.getString("genesis"), path)
			if (err == nil) != testCase["valid"] {
				t.Errorf("the error is %v, expected valid=%v", err, testCase["valid"])
			}
		})
	}
}

func TestDisclosuresOfEverySealVersion(t *testing.T) {
	for path, expected := range map[string]string{
		"seal-1/valid.jsonl":                      "copied",
		"transfer/valid.jsonl":                    "g\ng",
		"transfer/copied-by-another-member.jsonl": "line 1: the entry was sealed for another member than the one that appended it",
	} {
		path = filepath.Join("../vectors/disclosures", path)
		actual, err := verifyInput("content", filepath.Join(filepath.Dir(path), "genesis.json"), path)
		if err != nil {
			actual = err.Error()
		}
		if actual != expected {
			t.Errorf("%s gave %q, expected %q", path, actual, expected)
		}
	}
}

func TestAmbiguousReceiptsAreRejected(t *testing.T) {
	receipt := string(readFile(vectorDirectory + "/receipts/all-members.jsonl"))
	for name, replacement := range map[string][2]string{
		"repeated name":      {`{`, `{"index":9,`},
		"name in upper case": {`"index"`, `"INDEX"`},
		"newline in base64":  {`"leaf":"`, `"leaf":"\n`},
		"trailing text":      {`}`, `}{}`},
		"leading zero":       {`block/v1 `, `block/v1 0`},
	} {
		path := filepath.Join(t.TempDir(), "receipts.jsonl")
		requireNoError(os.WriteFile(path, []byte(strings.Replace(receipt, replacement[0], replacement[1], 1)), 0o600))
		if _, err := verifyInput("receipts", genesisPath, path); err == nil {
			t.Errorf("a receipt with a %s was accepted", name)
		}
	}
}

func TestDamagedSegmentsAreRejected(t *testing.T) {
	paths, err := filepath.Glob(vectorDirectory + "/logs/data-directory/segments/*/*.segment")
	requireNoError(err)
	genesis, original := readGenesis(genesisPath), readFile(paths[len(paths)-1])
	isValid := func(data []byte) bool {
		return catchFailure(func() { requireNoError(verifySegment(genesis, data).err) }) == nil
	}
	if !isValid(original) {
		t.Fatal("the original segment was rejected")
	}
	for offset := 0; offset < len(original); offset += 13 {
		damaged := append([]byte(nil), original...)
		damaged[offset] ^= 1
		if isValid(damaged) {
			t.Errorf("a flipped bit at offset %d was accepted", offset)
		}
	}
}

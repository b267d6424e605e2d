package main

import (
	"fmt"
	"reflect"
)

// parseConfiguration converts object to the binary encoding, whose decoder checks the limits.
func parseConfiguration(object jsonObject) *configuration {
	output := appendUnsigned(nil, object.getUnsigned("epoch"), 4)
	output = append(output, object.getRaw("previous_hash", 32)...)
	encodedExtension := encodeExtensionJSON(object)
	output = appendShardCount(output, object.getUnsigned("shard_count"), encodedExtension)
	appendCountAndList := func(name string) []jsonObject {
		elements := getList[jsonObject](object, name)
		output = appendUnsigned(output, uint64(len(elements)), 4)
		return elements
	}
	for _, member := range appendCountAndList("members") {
		output = appendBytes(output, []byte(member.getString("name")))
		output = append(output, member.getRaw("admin_key", 32)...)
		output = append(output, member.getRaw("signing_key", 32)...)
		output = appendBytes(output, member.getBytes("tls_authority"))
		addresses := getList[string](member, "addresses")
		output = appendUnsigned(output, uint64(len(addresses)), 4)
		for _, address := range addresses {
			output = appendBytes(output, []byte(address))
		}
	}
	for _, auditor := range appendCountAndList("auditors") {
		output = appendBytes(output, []byte(auditor.getString("name")))
		output = appendBytes(output, auditor.getBytes("tls_authority"))
	}
	for _, client := range appendCountAndList("revoked_clients") {
		output = appendUnsigned(output, client.getUnsigned("member"), 2)
		output = appendUnsigned(output, client.getUnsigned("number"), 4)
	}
	return decodeAll(append(output, encodedExtension...), (*decoder).readConfiguration)
}

func readGenesis(path string) configurationChain {
	object := readVersionedJSON(path)
	genesis := parseConfiguration(object.getObject("configuration"))
	require(genesis.epoch == 0, "genesis has epoch %d, expected 0", genesis.epoch)
	require(len(genesis.signingKeys) == len(genesis.memberNames), "genesis has retired members")
	shards := getList[jsonObject](object, "shards")
	require(len(shards) == genesis.shardCount, "shards has %d elements, expected %d", len(shards), genesis.shardCount)
	for shard, element := range shards {
		var expectedKeys []string
		for member := range genesis.memberNames {
			key := genesis.signingKeys[member]
			name, keyID := genesis.getNoteKey(member, shard)
			expectedKeys = append(expectedKeys, fmt.Sprintf("%s+%x+%s", name, keyID, encodeBase64(append([]byte{1}, key[:]...))))
		}
		require(element.getString("origin") == origin{genesis.hash, shard}.String() &&
			reflect.DeepEqual(getList[string](element, "verifier_keys"), expectedKeys),
			"shards[%d] does not follow from the configuration", shard)
	}
	return configurationChain{genesis}
}

// addSuccessorsFromJSON extends chain by the "configurations" of object.
func (chain configurationChain) addSuccessorsFromJSON(object jsonObject) configurationChain {
	if text, isText := object["configurations"].(string); isText {
		return chain.addSuccessorsFromBase64(text)
	}
	for _, element := range getList[jsonObject](object, "configurations") {
		next := signedConfiguration{parseConfiguration(element.getObject("configuration")), memberSignatures{}}
		for _, signature := range getList[jsonObject](element, "signatures") {
			next.signatures.addSignature(int(signature.getUnsigned("member")), signature.getRaw("signature", 64))
		}
		chain = chain.mergeSuccessor(next)
	}
	return chain
}

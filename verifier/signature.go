package main

import (
	"crypto/ed25519"
	"math/big"
)

const maximumMemberCount = 100

type publicKey [ed25519.PublicKeySize]byte

// memberSignatures maps a member number to its signature.
type memberSignatures map[int][]byte

var (
	fieldPrime     = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	orderEightY, _ = new(big.Int).SetString("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16)
)

func (d *decoder) readPublicKey() publicKey {
	key := publicKey(d.readHash())
	var bigEndian publicKey
	for index, value := range key {
		bigEndian[len(key)-1-index] = value
	}
	bigEndian[0] &= 0x7f
	y := new(big.Int).SetBytes(bigEndian[:])
	require(y.Cmp(fieldPrime) < 0, "public key %x is not canonical", key)
	for _, candidate := range []*big.Int{y, new(big.Int).Sub(fieldPrime, y)} {
		require(candidate.BitLen() > 1 && candidate.Cmp(orderEightY) != 0, "public key %x has small order", key)
	}
	return key
}

func (d *decoder) readSignature() []byte { return d.readRaw(ed25519.SignatureSize) }

func (d *decoder) readMemberSignatures() memberSignatures {
	signatures := memberSignatures{}
	for _, member := range d.readMemberSet().listMembers() {
		signatures[member] = d.readSignature()
	}
	return signatures
}

func (s memberSignatures) addSignature(member int, signature []byte) {
	require(s[member] == nil, "member %d signs twice", member)
	s[member] = signature
}

func (key publicKey) isSignatureValid(message, signature []byte) bool {
	return ed25519.Verify(key[:], message, signature)
}

// memberKeys holds one key per voter, by member number.
type memberKeys map[int]publicKey

func (keys memberKeys) getQuorumSize() int { return 2*len(keys)/3 + 1 }

func (keys memberKeys) verifySignature(member int, message, signature []byte) {
	key, isVoter := keys[member]
	require(isVoter, "signer %d is no voter", member)
	require(key.isSignatureValid(message, signature), "the signature of member %d is invalid", member)
}

func (keys memberKeys) verifyQuorum(message []byte, signatures memberSignatures) {
	require(len(signatures) >= keys.getQuorumSize(), "%d signatures, expected at least %d", len(signatures), keys.getQuorumSize())
	for member, signature := range signatures {
		keys.verifySignature(member, message, signature)
	}
}

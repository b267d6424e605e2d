package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"os/exec"
)

const (
	sealPrefix           = "\xa5SEAL"
	transferPrefix       = sealPrefix + "\x03"
	wrappedKeyLength     = 84
	saltLength           = 16
	authorLength         = 16
	maximumContentLength = 6 + maximumKeyLength + maximumDataLength + authorLength
)

type entry struct{ key, data []byte }

func computeHMAC(key []byte, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// expandKey returns the first two blocks of HKDF-Expand.
func expandKey(key []byte, info string) (first, second []byte) {
	first = computeHMAC(key, []byte(info), []byte{1})
	return first, computeHMAC(key, first, []byte(info), []byte{2})
}

func (chain configurationChain) computeAuthor(epoch, member int) []byte {
	authorities := chain.getConfiguration(epoch).tlsAuthorities
	require(member < len(authorities), "epoch %d has no member %d", epoch, member)
	author := computeHash(appendUnsigned(chain[0].hash[:], uint64(member), 2), authorities[member])
	return author[:authorLength]
}

// openEntry returns the content of a sealed entry that one of appenders has sealed, or had transferred to it.
func openEntry(stored, entryKey []byte, appenders [][]byte) entry {
	require(len(entryKey) == sha256.Size, "entry_key has %d bytes, expected %d", len(entryKey), sha256.Size)
	d := &decoder{stored}
	var transferMAC []byte
	if bytes.HasPrefix(stored, []byte(transferPrefix)) {
		d.readRaw(len(transferPrefix))
		transferMAC = d.readRaw(sha256.Size)
	}
	start := d.remaining
	require(string(d.readRaw(len(sealPrefix))) == sealPrefix, "the transferred entry is not sealed")
	version := d.readU8()
	require(version == 2 || version == 4 || version == 1 && transferMAC == nil, "the seal version %d is not valid here", version)
	d.readRaw(int(d.readUnsigned(4, 16)) * wrappedKeyLength)
	if version == 4 {
		_, _ = d.readUnsigned(1, 4), d.readU32() // class, tag_secret_id
	}
	d.readRaw(saltLength)
	aesKey, commitment := expandKey(entryKey, "auditlog seal v1 cipher key")
	require(bytes.Equal(d.readRaw(sha256.Size), commitment), "entry_key is not the key that the sealed entry commits to")

	content := &decoder{decompressContent(decryptContent(aesKey, d.getBytesSince(start), d.remaining))}
	result := entry{content.readKey(), content.readRaw(int(content.readUnsigned(4, maximumDataLength)))}
	require(len(result.data) > 0, "the sealed entry is empty")
	if version > 1 {
		author := content.readRaw(authorLength)
		transferKey, _ := expandKey(entryKey, "auditlog seal v3 transfer key")
		isPermitted := false
		for _, appender := range appenders {
			isPermitted = isPermitted || transferMAC == nil && bytes.Equal(appender, author) ||
				bytes.Equal(transferMAC, computeHMAC(transferKey, appender))
		}
		require(isPermitted, "the entry was sealed for another member than the one that appended it")
	}
	require(len(content.remaining) == 0, "the sealed content has %d trailing bytes", len(content.remaining))
	return result
}

func decryptContent(aesKey, associatedData, ciphertext []byte) []byte {
	block, err := aes.NewCipher(aesKey)
	requireNoError(err)
	gcm, err := cipher.NewGCM(block)
	requireNoError(err)
	plaintext, err := gcm.Open(nil, make([]byte, gcm.NonceSize()), ciphertext, associatedData)
	require(err == nil, "the sealed entry fails authentication")
	return plaintext
}

// decompressContent runs the zstd program, since the standard library has no decoder.
func decompressContent(plaintext []byte) []byte {
	d := &decoder{plaintext}
	isCompressed, length := d.readBool(), int(d.readUnsigned(4, maximumContentLength))
	content := d.remaining
	if isCompressed {
		// The program would also decompress gzip and other formats, which the other verifiers reject.
		require(bytes.HasPrefix(content, []byte("\x28\xb5\x2f\xfd")), "the sealed content is not a zstd frame")
		command := exec.Command("zstd", "--decompress", "--stdout", "--no-pass-through")
		command.Stdin = bytes.NewReader(content)
		output, err := command.StdoutPipe()
		requireNoError(err)
		err = command.Start()
		require(err == nil, "a compressed entry needs the zstd program: %w", err)
		content, err = io.ReadAll(io.LimitReader(output, int64(length)+1))
		output.Close()
		require(command.Wait() == nil && err == nil, "the sealed content is not a zstd frame of %d bytes", length)
	}
	require(len(content) == length, "the sealed content has %d bytes, expected %d", len(content), length)
	return content
}

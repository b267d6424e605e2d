package main

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math"
	"unicode/utf8"
)

type hash = [sha256.Size]byte

const anyCount = math.MaxInt32

// The tags of signed and hashed messages.
const (
	tagConfiguration         = 0
	tagClientCertificate     = 1
	tagBundle                = 2
	tagPayload               = 3
	tagHeader                = 4
	tagPrepare               = 5
	tagTermVote              = 6
	tagReport                = 8
	tagLedgerState           = 9
	tagLedgerUpgrade         = 10
	tagClientRevocation      = 11
	tagCertificateRevocation = 15
	tagCustody               = 16
	tagRangeExpiry           = 17
	tagCustodyClaim          = 26
	tagReadiness             = 21
)

func buildMessage(tag byte, parts ...[]byte) []byte {
	message := []byte{1, tag}
	for _, part := range parts {
		message = append(message, part...)
	}
	return message
}

func computeHash(parts ...[]byte) (result hash) {
	digest := sha256.New()
	for _, part := range parts {
		digest.Write(part)
	}
	digest.Sum(result[:0])
	return result
}

func encodeBase64(data []byte) string { return base64.StdEncoding.EncodeToString(data) }

func decodeBase64(text string) []byte {
	data, err := base64.StdEncoding.DecodeString(text)
	require(err == nil && encodeBase64(data) == text, "%.60q is not canonical base64", text)
	return data
}

func decodeBase64Hash(text string) hash { return decodeAll(decodeBase64(text), (*decoder).readHash) }

// appendUnsigned appends value as a big-endian integer of byteCount bytes.
func appendUnsigned(output []byte, value uint64, byteCount int) []byte {
	require(byteCount == 8 || value>>(8*byteCount) == 0, "%d does not fit in %d bytes", value, byteCount)
	return append(output, binary.BigEndian.AppendUint64(nil, value)[8-byteCount:]...)
}

func appendBytes(output, value []byte) []byte {
	return append(appendUnsigned(output, uint64(len(value)), 4), value...)
}

// decoder holds the bytes that are not read yet.
type decoder struct{ remaining []byte }

func decodeAll[T any](data []byte, read func(*decoder) T) T {
	d := &decoder{data}
	value := read(d)
	require(len(d.remaining) == 0, "%d trailing bytes", len(d.remaining))
	return value
}

// getBytesSince returns what was read since start, an earlier value of d.remaining.
func (d *decoder) getBytesSince(start []byte) []byte {
	length := len(start) - len(d.remaining)
	return start[:length:length]
}

func (d *decoder) readRaw(length int) []byte {
	require(length <= len(d.remaining), "expected %d bytes, found %d", length, len(d.remaining))
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readUnsigned(byteCount int, maximum uint64) (value uint64) {
	for _, next := range d.readRaw(byteCount) {
		value = value<<8 | uint64(next)
	}
	require(value <= maximum, "integer %d exceeds the maximum of %d", value, maximum)
	return value
}

func (d *decoder) readU8() int       { return int(d.readUnsigned(1, math.MaxUint8)) }
func (d *decoder) readU16() int      { return int(d.readUnsigned(2, math.MaxUint16)) }
func (d *decoder) readU32() int      { return int(d.readUnsigned(4, math.MaxInt32)) }
func (d *decoder) readU64() uint64   { return d.readUnsigned(8, 1<<62-1) }
func (d *decoder) readInt64() int    { return int(d.readU64()) }
func (d *decoder) readBool() bool    { return d.readUnsigned(1, 1) == 1 }
func (d *decoder) readHash() hash    { return *(*hash)(d.readRaw(sha256.Size)) }
func (d *decoder) readBytes() []byte { return d.readRaw(d.readU32()) }

func (d *decoder) readString() string {
	value := d.readBytes()
	require(utf8.Valid(value), "string %.60q is not UTF-8", value)
	return string(value)
}

func readList[T any](d *decoder, maximumCount uint64, read func(*decoder) T) (elements []T) {
	for count := d.readUnsigned(4, maximumCount); count > 0; count-- {
		elements = append(elements, read(d))
	}
	return elements
}

func readOptional[T any](d *decoder, read func(*decoder) T) *T {
	if !d.readBool() {
		return nil
	}
	value := read(d)
	return &value
}

// encoder holds the bytes written so far.
type encoder struct{ output []byte }

func (e *encoder) writeRaw(value []byte) *encoder {
	e.output = append(e.output, value...)
	return e
}

func (e *encoder) writeInt(value, byteCount int) *encoder {
	e.output = appendUnsigned(e.output, uint64(value), byteCount)
	return e
}

func (e *encoder) writeBool(value bool) *encoder {
	if value {
		return e.writeInt(1, 1)
	}
	return e.writeInt(0, 1)
}

func (e *encoder) writeMemberSet(s memberSet) *encoder {
	e.output = appendUnsigned(appendUnsigned(e.output, s[0], 8), s[1], 8)
	return e
}

package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strconv"
)

const maximumJSONDepth = 64

var byteOrderMark = []byte("\ufeff")

// jsonObject replaces json.Unmarshal, which accepts repeated names and matches names in any case.
type jsonObject map[string]any

func parseJSON(data []byte) jsonObject {
	tokens := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, byteOrderMark)))
	tokens.UseNumber()
	value := readJSONValue(tokens, 0)
	_, err := tokens.Token()
	require(err == io.EOF, "text follows the JSON value")
	return castJSON[jsonObject](value, "the document")
}

func readJSONValue(tokens *json.Decoder, depth int) any {
	require(depth <= maximumJSONDepth, "JSON is nested over %d levels", maximumJSONDepth)
	readToken := func() json.Token {
		token, err := tokens.Token()
		require(err == nil, "invalid JSON: %w", err)
		return token
	}
	switch token := readToken(); token {
	case json.Delim('{'):
		object := jsonObject{}
		for tokens.More() {
			name := castJSON[string](readToken(), "an object name")
			_, isRepeated := object[name]
			require(!isRepeated, "JSON name %q is repeated", name)
			object[name] = readJSONValue(tokens, depth+1)
		}
		readToken()
		return object
	case json.Delim('['):
		elements := []any{}
		for tokens.More() {
			elements = append(elements, readJSONValue(tokens, depth+1))
		}
		readToken()
		return elements
	default:
		return token
	}
}

// verifyLines calls verify with each object of a JSON Lines file or with a file's only object, and names the line of a failure.
func verifyLines(data []byte, verify func(jsonObject)) {
	lines := [][]byte{data}
	if !json.Valid(bytes.TrimPrefix(data, byteOrderMark)) {
		lines = bytes.Split(data, []byte("\n"))
	}
	for lineIndex, line := range lines {
		if len(bytes.TrimSpace(line)) > 0 {
			err := catchFailure(func() { verify(parseJSON(line)) })
			require(err == nil, "line %d: %w", lineIndex+1, err)
		}
	}
}

func hasAnyField(object jsonObject, names ...string) bool {
	for _, name := range names {
		if _, isPresent := object[name]; isPresent {
			return true
		}
	}
	return false
}

func readFile(path string) []byte {
	data, err := os.ReadFile(path)
	requireNoError(err)
	return data
}

func readVersionedJSON(path string) jsonObject {
	object := parseJSON(readFile(path))
	version := object.getUnsigned("version")
	require(version == 1, "%s has version %d, expected 1", path, version)
	return object
}

func castJSON[T any](value any, name string) T {
	typed, hasType := value.(T)
	require(hasType, "%s is missing or is not a %T", name, typed)
	return typed
}

func getList[T any](object jsonObject, name string) (elements []T) {
	for _, element := range castJSON[[]any](object[name], name) {
		elements = append(elements, castJSON[T](element, "an element of "+name))
	}
	return elements
}

func (o jsonObject) getObject(name string) jsonObject { return castJSON[jsonObject](o[name], name) }
func (o jsonObject) getString(name string) string     { return castJSON[string](o[name], name) }
func (o jsonObject) getBytes(name string) []byte      { return decodeBase64(o.getString(name)) }

func (o jsonObject) getRaw(name string, length int) []byte {
	value := o.getBytes(name)
	require(len(value) == length, "%s has %d bytes, expected %d", name, len(value), length)
	return value
}

func (o jsonObject) getUnsigned(name string) uint64 {
	return parseDecimal(string(castJSON[json.Number](o[name], name)))
}

func parseDecimal(text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 62)
	require(err == nil && strconv.FormatUint(value, 10) == text, "%.60q is not a canonical decimal below 2^62", text)
	return value
}

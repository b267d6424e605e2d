package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strconv"
	"unicode/utf8"
)

const (
	maximumJSONDepth  = 64
	maximumLineLength = 32 << 20
)

var byteOrderMark = []byte("\ufeff")

// jsonObject replaces json.Unmarshal, which accepts repeated names and matches names in any case.
type jsonObject map[string]any

func parseJSON(data []byte) jsonObject {
	require(utf8.Valid(data), "the JSON text is not UTF-8")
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

// scanLines is a bufio.SplitFunc for lines that end in LF, CRLF or CR. A token includes its line end.
func scanLines(data []byte, isAtEnd bool) (int, []byte, error) {
	length := bytes.IndexAny(data, "\r\n") + 1
	switch {
	case length > 0 && bytes.HasPrefix(data[length-1:], []byte("\r\n")):
		length++
	case length == 0 || length == len(data) && data[length-1] == '\r':
		if !isAtEnd || len(data) == 0 {
			return 0, nil, nil
		}
		length = len(data)
	}
	return length, data[:length], nil
}

// verifyLines calls verify with each object of a JSON Lines file or with a file's only object, and names the line of a failure.
func verifyLines(input io.Reader, verify func(jsonObject)) {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maximumLineLength)
	lines.Split(scanLines)
	isFirst := true
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		line := bytes.Trim(bytes.TrimPrefix(lines.Bytes(), byteOrderMark), " \t\r\n")
		if len(line) == 0 {
			continue
		}
		require(!isFirst || line[0] != '[', "the file is a JSON array; expected one object on each line. Convert it with jq -c '.[]'")
		if isFirst && line[len(line)-1] != '}' {
			line = append(append([]byte(nil), line...), '\n')
			for len(line) <= maximumLineLength && lines.Scan() {
				line = append(line, lines.Bytes()...)
			}
			require(len(line) <= maximumLineLength, "line %d does not end its object", lineNumber)
		}
		isFirst = false
		err := catchFailure(func() { verify(parseJSON(line)) })
		require(err == nil, "line %d: %w", lineNumber, err)
	}
	requireNoError(lines.Err())
}

func hasAnyField(object jsonObject, names ...string) bool {
	for _, name := range names {
		if _, isPresent := object[name]; isPresent {
			return true
		}
	}
	return false
}

func openFile(path string) *os.File {
	file, err := os.Open(path)
	requireNoError(err)
	return file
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

package main

import "fmt"

// verificationError is the only panic value that catchFailure recovers. As in encoding/gob, a panic
// unwinds the nested decoders, so that each rule of docs/formats.md is one call of require.
type verificationError struct{ error }

func require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(verificationError{fmt.Errorf(format, arguments...)})
	}
}

func requireNoError(err error) {
	require(err == nil, "%w", err)
}

// catchFailure returns the error of the first require call that fails in action, or nil.
func catchFailure(action func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case verificationError:
			err = recovered.error
		default:
			panic(recovered)
		}
	}()
	action()
	return nil
}

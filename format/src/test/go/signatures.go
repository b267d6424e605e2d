// Command signatures prints the verdict of crypto/ed25519, "true" or "false", for each line of a file.
//
// Usage: signatures FILE. A line holds a public key, a message and a signature in hexadecimal.
package main

import (
	"bufio"
	"crypto/ed25519"
	"fmt"
	"os"
)

func main() {
	file, err := os.Open(os.Args[1])
	if err != nil {
		panic(err)
	}
	for scanner := bufio.NewScanner(file); scanner.Scan(); {
		var key, message, signature []byte
		if _, err := fmt.Sscanf(scanner.Text(), "%x %x %x", &key, &message, &signature); err != nil {
			panic(err)
		}
		fmt.Println(ed25519.Verify(key, message, signature))
	}
}

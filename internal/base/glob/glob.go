// Package glob reads the patterns that users know from the shell. A pattern decides what is
// deleted, so one that Go's matchers would read otherwise is refused.
package glob

import (
	"errors"
	"path"
	"strings"
)

// Translate returns a shell's pattern as path.Match takes it.
func Translate(pattern string) (string, error) {
	out, inSet := []byte(pattern), false
	for i := 0; i < len(out); i++ {
		next := pattern[i+1:]
		switch {
		case out[i] == '\\':
			i++
		case out[i] == ']':
			inSet = false
		case out[i] != '[':
		case inSet && next != "" && strings.Contains(":=.", next[:1]):
			return "", errors.New("classes such as [:digit:] are not understood; write a range, such as [0-9]")
		case !inSet:
			if inSet = true; strings.HasPrefix(next, "!") {
				out[i+1] = '^'
			}
		}
	}
	_, err := path.Match(string(out), "")
	return string(out), err
}

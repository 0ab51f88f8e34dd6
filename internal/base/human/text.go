package human

import (
	"bytes"
	"errors"
	"fmt"
	"os"
)

// Text returns what a person has saved in a file, without the byte order mark that some editors begin one with.
func Text(saved []byte) ([]byte, error) {
	if bytes.HasPrefix(saved, []byte{0xff, 0xfe}) || bytes.HasPrefix(saved, []byte{0xfe, 0xff}) {
		return nil, errors.New("it is in UTF-16; save it as UTF-8")
	}
	return bytes.TrimPrefix(saved, []byte("\ufeff")), nil
}

// ReadText is Text for the file at a path.
func ReadText(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := Text(saved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

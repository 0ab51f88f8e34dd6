package main

import (
	"strings"
	"testing"
)

func TestB8JSONHasTheExactBytesOfANameThatIsNotUTF8(t *testing.T) {
	for want, value := range map[string]any{
		`{"change":"","path":"möller","type":""}`:                          differenceRow{Path: "möller"},
		`{"change":"","path":"m�ller","path_base64":"bfZsbGVy","type":""}`: &differenceRow{Path: "m\xf6ller"},
		`[{"inode":9007199254740993,"target":"�","target_base64":"/A=="}]`: []map[string]any{{"target": "\xfc", "inode": uint64(1<<53 + 1)}},
	} {
		var got strings.Builder
		if err := writeJSON(&got, value); err != nil || got.String() != want+"\n" {
			t.Errorf("got %s (%v), want %s", &got, err, want)
		}
	}
}

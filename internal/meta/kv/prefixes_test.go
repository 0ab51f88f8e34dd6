package kv

import (
	"os"
	"regexp"
	"testing"
)

func TestNoTwoTablesShareAPrefix(t *testing.T) {
	source, err := os.ReadFile("prefixes.go")
	if err != nil {
		t.Fatal(err)
	}
	owners := map[string]string{}
	for _, m := range regexp.MustCompile(`(\w+) +Prefix += '(.)'`).FindAllStringSubmatch(string(source), -1) {
		if other, taken := owners[m[2]]; taken {
			t.Errorf("%s and %s both have %s", other, m[1], m[2])
		}
		owners[m[2]] = m[1]
	}
	if owners["p"] != "ProtocolTable" {
		t.Errorf("the registry was read as %v", owners)
	}
}

func TestAPrefixOwnsItsKeysAlone(t *testing.T) {
	key := ProtocolTable.Key(1, 2)
	if want := "~p\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x02"; string(key) != want || !ValidKey(key) {
		t.Errorf("the key is %q", key)
	}
	if !ProtocolTable.Owns(key) || Prefix('q').Owns(key) || ProtocolTable.Owns([]byte("p")) || ProtocolTable.Owns([]byte("ap")) {
		t.Error("a table owns the wrong keys")
	}
}

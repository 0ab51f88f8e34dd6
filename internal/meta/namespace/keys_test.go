package namespace

import (
	"os"
	"regexp"
	"testing"
)

func TestNoTwoTablesShareALetter(t *testing.T) {
	source, err := os.ReadFile("keys.go")
	if err != nil {
		t.Fatal(err)
	}
	owners := map[string]string{}
	for _, m := range regexp.MustCompile(`(\w+Table) += '(.)'`).FindAllStringSubmatch(string(source), -1) {
		if other, taken := owners[m[2]]; taken {
			t.Errorf("%s and %s both have %s", other, m[1], m[2])
		}
		owners[m[2]] = m[1]
	}
}

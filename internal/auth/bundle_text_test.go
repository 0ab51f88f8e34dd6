package auth

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestB9ACredentialIsKnownHoweverItWasSaved(t *testing.T) {
	heading := fmt.Sprintf(bundleHeading, bundleVersion)
	for _, start := range []string{"\ufeff", "\n    "} {
		if _, err := decodeBundle([]byte(start + heading)); !errors.Is(err, errDamaged) {
			t.Errorf("a heading alone, after %q, gave %v", start, err)
		}
	}
	if _, err := decodeBundle([]byte("\xff\xfet\x00")); err == nil || !strings.Contains(err.Error(), "UTF-16") {
		t.Errorf("UTF-16 gave %v", err)
	}
}

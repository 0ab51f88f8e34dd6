package sched

import (
	"os/exec"
	"strings"
	"testing"
)

func TestTheEditsFitThisVersionOfGo(t *testing.T) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Overlay(strings.TrimSpace(string(goroot))); err != nil {
		t.Fatal(err)
	}
}

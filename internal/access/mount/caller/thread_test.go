package caller

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyASignalThatWillKillIsFatal(t *testing.T) {
	for _, c := range []struct {
		name, status string
		fatal, stop  bool
	}{
		{"Go's preemption", "SigPnd:\t400000\nSigCgt:\t400000", false, false},
		{"a child's exit", "ShdPnd:\t10000", false, false},
		{"a handled Ctrl-C", "ShdPnd:\t2\nSigCgt:\t2", false, true},
		{"a blocked Ctrl-C", "ShdPnd:\t2\nSigBlk:\t2", false, false},
		{"Ctrl-C", "ShdPnd:\t2", true, true},
		{"Ctrl-\\", "ShdPnd:\t4", true, false},
		{"kill -9", "SigPnd:\t100\nSigCgt:\tfffffffffffbfeff", true, false},
	} {
		signals := parseSignals([]byte("Name:\tSigPnd:\t100\n" + c.status + "\n"))
		if signals.Fatal() != c.fatal || signals.AskToStop() != c.stop {
			t.Errorf("%s: fatal is %v and stop is %v", c.name, signals.Fatal(), signals.AskToStop())
		}
	}
}

func TestAnUnknownSystemCallIsNeverTakenForAStat(t *testing.T) {
	for _, text := range []string{"", "running", "-1 0x7ffd 0x7fdc", "x y z w"} {
		call := parseCall([]byte(text), always)
		if mask, known := call.Needs(); mask != 0 || known {
			t.Errorf("%q was read as %+v", text, call)
		}
	}
	open := Call{Number: unix.SYS_OPENAT, Args: [6]uint64{2: unix.O_WRONLY}}
	if mask, _ := open.Needs(); mask != unix.W_OK {
		t.Error("an open for writing was misread")
	}
}

func always() bool { return true }

func TestD5UnderADebuggerOnlySIGKILLIsDeath(t *testing.T) {
	for pending, fatal := range map[string]bool{"2": false, "4000": false, "100": true} {
		if got := parseSignals([]byte("Name:\tx\nTracerPid:\t71\nShdPnd:\t" + pending + "\n")).Fatal(); got != fatal {
			t.Errorf("with %s pending, fatal is %v", pending, got)
		}
	}
}

func TestD7AnotherNamespacesProcIsRefused(t *testing.T) {
	for status, own := range map[string]bool{"Name:\tx\nNSpid:\t71\n": true, "Name:\tx\n": true, "Name:\tx\nNSpid:\t71\t1\n": false, "": false} {
		if err := checkOwnStatus([]byte(status)); (err == nil) != own {
			t.Errorf("%q gave %v", status, err)
		}
	}
}

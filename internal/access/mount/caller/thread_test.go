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
		call := parseCall([]byte(text))
		if mask, known := call.Needs(); mask != 0 || known {
			t.Errorf("%q was read as %+v", text, call)
		}
	}
	open := Call{Number: unix.SYS_OPENAT, Args: [6]uint64{2: unix.O_WRONLY}}
	if mask, _ := open.Needs(); mask != unix.W_OK {
		t.Error("an open for writing was misread")
	}
}

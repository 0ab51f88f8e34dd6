package caller

import "testing"

// A thread chooses its own name, which /proc shows among the fields that are parsed.
func FuzzThreadState(f *testing.F) {
	f.Add("Name:\tx\nSigPnd:\t0000000000000100\nShdPnd:\t0\nSigBlk:\t0\nSigCgt:\t0\n")
	f.Add("3 0x5 0x0 0x0 0x0 0x0 0x0 0x7ffc 0x7f00\n")
	f.Fuzz(func(_ *testing.T, text string) {
		parseSignals([]byte(text))
		parseCall([]byte(text), always)
	})
}

package namespace

import (
	"testing"
	"time"
)

func TestX1880AWrongClockHidesNoSaveFromTheNextPrimarysSafetyNet(t *testing.T) {
	for _, wrongBy := range []time.Duration{-time.Hour, time.Hour} {
		for wholeNotes, want := range []string{"/f", "/f", ""} {
			g := newGrid(t)
			c := g.root.as(netOwner, netOwner)
			g.pass(10*time.Hour + wrongBy)
			g.grantSkew = int64(-wrongBy)
			c.write("f", "confirmed")
			g.pass(-wrongBy)
			g.grantSkew = 0
			for range wholeNotes { // the first may have been in flight with the save
				g.pass(time.Second)
				g.absent(false)
			}
			g.absences = AbsenceLog{}
			g.absent(true)
			g.absent(false)
			c.ok(c.removeOf("f", false))
			equal(t, "with a clock wrong by "+wrongBy.String()+", the trash", c.trash(""), want)
		}
	}
}

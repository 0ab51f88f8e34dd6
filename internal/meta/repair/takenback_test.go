package repair

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const southOnly wire.Sites = 0b10

// A restored catalog has a file of an outage at the north alone, and only the south runs.
func TestX4233ACopyFoundInAnOutageIsRead(t *testing.T) {
	for name, test := range map[string]struct{ planted, failover bool }{
		"genuine":              {},
		"after a new primary":  {failover: true},
		"unless it is foreign": {planted: true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.setSites(northOnly)
				genuine := sealed("genuine")
				u := g.write(file, string(genuine), north1, north2)
				g.power(false, north1, north2, north3)
				g.setSites(southOnly)
				time.Sleep(aWhile) // in which repair has been through its queues

				found := genuine
				if test.planted {
					found = sealed("planted")
				}
				g.locked(func() {
					g.put(south1, catalog.BlobName{Ino: file, ID: catalog.IDOf(u.Id)}, found)
					if test.failover {
						g.verifying = time.Hour
					}
				})
				time.Sleep(3 * aWhile)
				if test.failover {
					g.locked(func() { g.verifying = 0 })
					g.promote()
					time.Sleep(aWhile)
				}
				g.wantOnly(string(genuine))
				if test.planted {
					return
				}
				if text, _ := g.read(file); text != string(genuine) {
					g.Errorf("the file has %q", text)
				}
			})
		})
	}
}

func TestX4233AnOutagesQueueIsNotReadAgainAndAgain(t *testing.T) {
	withRig(t, func(g *rig) {
		g.setSites(northOnly)
		g.write(file, "saved in the outage", north1, north2)
		time.Sleep(aWhile)
		queues := []*queueCursor{newProvingCursor()}
		for _, want := range []bool{true, false, false} {
			q, batch, err := g.repairer.nextBatch(g.Context(), queues)
			g.must(err)
			if read := q != nil; read != want || len(batch) > 0 {
				g.Fatalf("the queue was read: %v, and gave %v; want %v, and nothing", read, batch, want)
			}
			time.Sleep(aWhile)
		}
	})
}

// sealed returns a text that ends with its own checksum. All such have the same one.
func sealed(text string) []byte {
	return binary.LittleEndian.AppendUint32([]byte(text), wire.Checksum(0, []byte(text)))
}

package attack

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// Mallory goes on writing to a file that she has removed, and does not report it as open. She may
// lose it for that. Other people's deleted files must be freed all the same.
func TestN6OneUsersRemovedFileDoesNotStopAllFreeing(t *testing.T) {
	knownbug.Open(t, "N6")
	for _, reported := range []bool{true, false} {
		t.Run(fmt.Sprint("reported=", reported), func(t *testing.T) {
			g := newTarget(t, "--rtt=9ms", "--set=grace=1s", "--set=session_timeout=4s") // for the session that it leaves silent
			m, ada := g.connect(t, "mallory"), g.connect(t, "ada")
			file := m.must(&wire.Create{Dir: root, Name: []byte("hers"), Ino: m.session<<32 | 1, Mode: 0o600}).Attr.Ref()
			m.must(&wire.Remove{Dir: root, Name: []byte("hers")})
			keepAlive := &wire.KeepAlive{}
			if reported {
				keepAlive.Holds = []*wire.Hold{{Ino: file.Ino, Signature: file.Signature}}
			}

			ctx, end := context.WithCancel(t.Context())
			defer end()
			stream, err := wire.NewMetaClient(g.dial(t, "mallory", g.node(t, primary))).Calls(ctx)
			succeed(t, err)
			go func() { // it empties the file and writes a byte, over and over, with 5,000 changes unanswered
				data := []byte{1}
				for unanswered := 0; ; {
					for ; unanswered < 5000; unanswered += 101 {
						batch := &wire.Requests{Requests: []*wire.Request{m.request(keepAlive)}}
						for range 50 {
							upload := &wire.Upload{Id: &wire.BlobID{Session: m.session, Number: m.id}, Size: 1, Inline: data, Checksum: wire.Checksum(0, data)}
							batch.Requests = append(batch.Requests,
								m.request(&wire.Save{File: file, Brief: true, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}}),
								m.request(&wire.Save{File: file, Brief: true, Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: 1}}}))
						}
						for _, req := range batch.Requests {
							req.LowWater = req.Id
						}
						_ = stream.Send(batch) // Recv says why it failed
					}
					batch, err := stream.Recv()
					if err != nil {
						return
					}
					unanswered -= len(batch.Replies)
				}
			}()

			// waitFor keeps Ada's session reporting, as a client does.
			waitFor := func(limit time.Duration, done func() bool) bool {
				for began := time.Now(); time.Since(began) < limit; time.Sleep(500 * time.Millisecond) {
					if ada.must(&wire.KeepAlive{}); done() {
						return true
					}
				}
				return false
			}
			waitFor(12*time.Second, func() bool { return false })
			hers := ada.lookup("secret").Ref()
			ada.must(&wire.Remove{Dir: root, Name: []byte("secret")})
			removed := time.Now()
			freed := func() bool { _, err := ada.do(&wire.GetAttr{File: hers}); return errors.Is(err, wire.Gone) }
			if !waitFor(25*time.Second, freed) {
				t.Errorf("with a grace of 1 s, Ada's deleted file has not been freed after %v", time.Since(removed).Round(time.Second))
				end()
				waitFor(10*time.Second, freed)
			}
			t.Logf("after %v, it is freed: %v", time.Since(removed).Round(time.Second), freed())
		})
	}
}

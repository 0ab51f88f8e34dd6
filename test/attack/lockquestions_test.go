package attack

import (
	"context"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// deafStream opens a stream whose replies are thrown away.
func (g *target) deafStream(ctx context.Context, t *testing.T, credential string) wire.Meta_CallsClient {
	stream, err := wire.NewMetaClient(g.dial(t, credential, g.node(t, primary))).Calls(ctx)
	succeed(t, err)
	go func() {
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
	}()
	return stream
}

// slowestChange returns the longest that Ada has to wait for a change, and how many she makes.
func slowestChange(ada *speaker, watched time.Duration, change func(i uint64) operation) (slowest time.Duration, made uint64) {
	for began := time.Now(); time.Since(began) < watched; time.Sleep(50 * time.Millisecond) {
		made++
		var err error
		took := timed(func() { _, err = ada.do(change(made)) })
		if slowest = max(slowest, took); err != nil {
			ada.t.Errorf("Ada's change failed after %v: %v", took, err)
			break
		}
	}
	return slowest, made
}

// Mallory, with a user's credential, keeps asking whether a session of her own still wants its lock.
// It never answers. For comparison she sends as many reads, and as many changes, in the same way.
func TestN4QuestionsAboutALockCostNobodyThePrimary(t *testing.T) {
	for _, kind := range []string{"reads", "changes", "questions"} {
		t.Run(kind, func(t *testing.T) {
			g := newTarget(t)
			m := g.connect(t, "mallory")
			file := m.must(&wire.Create{Dir: root, Name: []byte("hers"), Ino: m.session<<32 | 1, Mode: 0o600}).Attr.Ref()
			m.must(&wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Flock: true}})
			op := map[string]operation{
				"reads": &wire.GetAttr{File: file}, "changes": &wire.SetAttr{File: file}, "questions": &wire.AskHolder{Session: m.session},
			}[kind]
			batch := &wire.Requests{}
			for range 1000 {
				batch.Requests = append(batch.Requests, m.request(op))
			}
			ada := g.connect(t, "ada")
			own := ada.lookup("secret").Ref()

			const watched = 12 * time.Second
			flood, end := context.WithTimeout(t.Context(), watched)
			defer end()
			for range 4 {
				stream := g.deafStream(flood, t, "mallory")
				go func() {
					for stream.Send(batch) == nil {
					}
				}()
			}
			slowest, made := slowestChange(ada, watched, func(i uint64) operation {
				return &wire.SetLock{File: own, Lock: &wire.Lock{Kind: wire.Lock_Kind(i % 2), Flock: true}}
			})
			t.Logf("Ada made %d changes, and the slowest took %v", made, slowest)
			if slowest > 5*time.Second {
				t.Errorf("another user held up Ada's change for %v", slowest)
			}
			<-flood.Done()
			g.unharmed(t)
		})
	}
}

package agent

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// readingOf stands in for a mount that serves a file, and cannot read the byte at bad. It counts the bytes that it is asked for.
func readingOf(t *testing.T, file []byte, bad int64, asked *int64) *Reading {
	questions, asks := io.Pipe()
	body, answers := io.Pipe()
	queue := make(chan []byte, 2*readsAhead) // as the connection's window
	go func() {
		defer close(queue)
		for frames := (frameReader{from: questions}); ; {
			kind, payload, err := frames.next()
			if err != nil {
				return
			}
			from, reply, data := numberAt(payload, 0), &wire.Reply{Data: encodeNumbers(numberAt(payload, 0))}, []byte(nil)
			if to := min(from+numberAt(payload, 1), int64(len(file))); kind == readFrame && from <= bad && bad < to {
				reply.Failure = wire.FailureOf(wire.Damaged)
			} else if kind == readFrame {
				data, *asked = appendFrame(nil, dataFrame, file[min(from, to):to]), *asked+numberAt(payload, 1)
			}
			encoded, _ := reply.MarshalVT()
			queue <- append(appendFrame(nil, replyFrame, encoded), data...)
		}
	}()
	go func() {
		for answer := range queue {
			_, _ = answers.Write(answer) // the reading may have been closed
		}
	}()
	r := &Reading{client: new(Client), opened: &wire.Reply{Attr: &wire.Attr{Size: uint64(len(file))}}, asks: asks, body: body, answers: frameReader{from: body}}
	t.Cleanup(r.Discard)
	return r
}

func TestReadingAheadChangesNoAnswer(t *testing.T) {
	const bad = 700_000
	source := rand.NewChaCha8([32]byte{})
	file, random := make([]byte, 1<<20), rand.New(source)
	_, _ = source.Read(file)
	r := readingOf(t, file, bad, new(int64))
	at, length := int64(0), int64(1000)
	for range 600 {
		switch random.IntN(20) {
		case 0:
			at = random.Int64N(int64(len(file)))
		case 1:
			length = 1 + random.Int64N(maxPayload*3/2)
		case 2:
			if got, err := r.SeekData(t.Context(), at); got != at || err != nil {
				t.Fatalf("a seek to %d gave %d, %v", at, got, err)
			}
		}
		got, want := make([]byte, length), file[at:min(at+length, int64(len(file)))]
		n, err := r.ReadAt(t.Context(), got, at)
		if damaged := at <= bad && bad < at+length; damaged != (err != nil) || !damaged && !bytes.Equal(got[:n], want) {
			t.Fatalf("%d bytes at %d gave %d, %v", length, at, n, err)
		}
		at = (at + int64(len(want))) % int64(len(file))
	}
}

func TestAFileThatIsReadInOrderIsAskedForAheadAndOnce(t *testing.T) {
	var asked int64
	r, part := readingOf(t, make([]byte, 20_000), -1, &asked), make([]byte, 1000)
	for at := int64(0); at < 20_000; at += 1000 {
		if _, err := r.ReadAt(t.Context(), part, at); err != nil || at == 5000 && len(r.asked) != readsAhead {
			t.Fatalf("at %d, with %d reads ahead: %v", at, len(r.asked), err)
		}
	}
	if asked != 20_000 {
		t.Errorf("%d bytes were asked for", asked)
	}
}

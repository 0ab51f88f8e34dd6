package agent

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1920OneUsersSignatureVouchesForNoOther(t *testing.T) {
	var s signatures
	ada, bob, dir := &wire.Caller{Uid: 1}, &wire.Caller{Uid: 2}, &wire.Attr{Ino: 7, Signature: 99}
	s.noteGiven(ada, nil, &wire.Reply{Attr: dir, Entries: []*wire.Entry{{Attr: &wire.Attr{Ino: 8}}}})
	if !s.has(ada, dir.Ref()) || s.has(bob, dir.Ref()) {
		t.Error("a signature should count for the user who was given it, and for no other")
	}
	if s.has(ada, &wire.Ref{Ino: 8}) {
		t.Error("an entry that was listed with no signature counts as reached")
	}
}

func TestACallerCannotUseTheMountsSession(t *testing.T) {
	dir := &wire.Ref{Ino: 7}
	create := func(c *wire.Create) *wire.Request { return &wire.Request{Op: &wire.Request_Create{Create: c}} }
	list := func(l *wire.ReadDir) *wire.Request { return &wire.Request{Op: &wire.Request_ReadDir{ReadDir: l}} }
	open := func(o *wire.Open) *wire.Request { return &wire.Request{Op: &wire.Request_Open{Open: o}} }
	for _, c := range []struct{ sent, passed *wire.Request }{
		{create(&wire.Create{Dir: dir, Ino: 9, Hold: true, Answered: true, RangeLease: 3, Save: new(wire.Save)}), create(&wire.Create{Dir: dir, Exclusive: true})},
		{list(&wire.ReadDir{Dir: dir, Held: new(wire.Grant), Stored: true, Open: true}), list(&wire.ReadDir{Dir: dir})},
		{open(&wire.Open{File: dir, Held: new(wire.Grant), Write: true}), open(&wire.Open{File: dir, Read: true})},
		{&wire.Request{Op: &wire.Request_Save{Save: new(wire.Save)}}, nil},
		{&wire.Request{Op: &wire.Request_Delegate{Delegate: new(wire.Delegate)}}, nil},
	} {
		if passes := narrow(c.sent); passes != (c.passed != nil) || passes && !c.sent.EqualVT(c.passed) {
			t.Errorf("that %v is passed on is %v; want %v", c.sent, passes, c.passed)
		}
	}
}

func TestAFrameThatIsCutShortOrTooLongIsRefused(t *testing.T) {
	frame := appendFrame(nil, dataFrame, []byte("bytes"))
	for length := range len(frame) {
		if _, _, err := (&frameReader{from: bytes.NewReader(frame[:length])}).next(); err == nil {
			t.Errorf("%d bytes of %d were taken for a frame", length, len(frame))
		}
	}
	long := appendFrame(nil, dataFrame, make([]byte, maxPayload+1))
	if _, _, err := (&frameReader{from: bytes.NewReader(long)}).next(); !errors.Is(err, wire.Invalid) {
		t.Errorf("a frame beyond the limit gave %v", err)
	}
}

func TestA25TheSocketsNameLetsNobodyIn(t *testing.T) {
	s, err := Start(Options{AllowOther: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for secret, want := range map[string]string{"": "403", s.socket: "403", s.secret: "405"} {
		c := &Client{socket: s.socket, secret: secret}
		c.speak(nil)
		// No path takes this method, so one who is let in is told that.
		if _, err := c.call(t.Context(), http.MethodPut, requestPath, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the secret %q got %v, want %s", secret, err, want)
		}
		c.Close()
	}
}

func TestU12TheTableOfMountsIsReadAsTheKernelDoes(t *testing.T) {
	table := parseTable(`1 0 8:1 / / rw - ext4 /dev/a rw
2 1 0:9 / /grid/covered rw - tmpfs none rw
3 1 0:7 / /grid rw - fuse.twinfs twinfs:north rw,user_id=0
4 3 0:7 /sets /grid/run\0407/data ro,nosuid - fuse.twinfs twinfs:north rw,user_id=0
5 3 0:8 / /grid/tmp rw - tmpfs none rw
6 5 0:6 / /grid/tmp rw - tmpfs none rw
`)
	for path, want := range map[string]string{"/gridx": "1", "/grid/covered/a": "3", "/grid/run 7": "3", "/grid/run 7/data/a": "4", "/grid/tmp": "6"} {
		if got := table.At(path); got.id != want || got.ReadOnly != (want == "4") || got.allReadOnly {
			t.Errorf("%s is on %+v, want mount %s", path, got, want)
		}
	}
	if below := table.Below("/grid"); len(below) != 2 || below[0].id != "4" || below[1].id != "6" {
		t.Errorf("below /grid are %+v", below)
	}
}

func TestX3496AHistorysSignaturesCountAsGiven(t *testing.T) {
	var s signatures
	ada, file, dir := &wire.Caller{Uid: 1}, &wire.Attr{Ino: 7, Signature: 99}, &wire.Ref{Ino: 8, Signature: 98}
	s.noteGiven(ada, nil, &wire.Reply{History: &wire.HistoryPage{Entries: []*wire.HistoryEntry{{Attr: file, NowDir: dir}, {}}}})
	if !s.has(ada, file.Ref()) || !s.has(ada, dir) {
		t.Error("what a history led to does not count as reached")
	}
}

func TestX4301ACallerMayConfirmAFileAndSaveNothing(t *testing.T) {
	file := &wire.Ref{Ino: 7}
	for save, want := range map[*wire.Save]bool{
		{File: file, Brief: true, Restores: true}:                                  true,
		{File: file, Brief: true, Restores: true, Edits: []*wire.Edit{{}}}:         false,
		{File: file, Brief: true, Restores: true, Grant: new(wire.Grant)}:          false,
		{File: file, Brief: true, Restores: true, Lease: new(wire.RangeLease)}:     false,
		{File: file, Brief: true, Restores: true, Change: new(wire.AttrChange)}:    false,
		{File: file, Brief: true, Restores: true, Uploads: []*wire.Upload{{}, {}}}: false,
	} {
		if passes := narrow(&wire.Request{Op: &wire.Request_Save{Save: save}}); passes != want {
			t.Errorf("that %v is passed on is %v", save, passes)
		}
	}
}

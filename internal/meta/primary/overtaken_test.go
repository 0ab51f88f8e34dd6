package primary

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var oneFile = []namespace.Target{{Ino: 7}}

// overtake has a far client's change arrive just after a near one's, and returns it with the near one's next.
func overtake(t *testing.T) (o *overtaken, now time.Duration, far, near *job) {
	o, now = &overtaken{echoed: wait.NewNotifier()}, time.Minute
	from := func(stream uint64) *job {
		j := &job{from: &Client{Ctx: t.Context(), Number: stream, Wake: wait.NewNotifier()}}
		j.from.NoteAwaited(int64(now-time.Millisecond), nil)
		return j
	}
	far, near = from(1), from(2)
	if !o.admit(now, near, oneFile) || !o.admit(now, far, []namespace.Target{{Ino: 7, Name: "other"}}) {
		t.Fatal("a change that nothing has overtaken waits")
	}
	if o.admit(now, far, oneFile) || !far.from.TakeEchoWanted() {
		t.Fatal("an overtaken change does not wait for an echo")
	}
	if o.admit(now, near, oneFile) || o.next(now) != nil {
		t.Fatal("others are not held off")
	}
	return o, now, far, near
}

func TestX381AnOvertakenChangeGoesFirstOnceItsClientAnswers(t *testing.T) {
	o, now, far, near := overtake(t)
	far.from.NoteAwaited(int64(now), nil)
	if o.next(now) != far || !o.admit(now+1, far, oneFile) || o.next(now+1) != near {
		t.Error("they did not go in turn")
	}
}

func TestX381ASilentClientHoldsOthersOffOnlyForAMoment(t *testing.T) {
	o, now, far, near := overtake(t)
	if now += holdOffFor; o.next(now) != near || !o.admit(now, near, oneFile) || o.next(now) != nil {
		t.Error("just the live client's change should go on")
	}
	if now += wire.EchoLasts; o.next(now) != far || !far.from.mayHaveGivenUp(now) {
		t.Error("the silent client's change is not let go, to be turned away")
	}
}

func TestX975OnlyTheMoveOfADirectoryIsOvertakenByWhatIsBelowIt(t *testing.T) {
	o, now, far, near := overtake(t)
	below := []namespace.Target{{Ino: 3, Name: "/", Passed: true}}
	if !o.admit(now, near, below) || !o.admit(now, far, below) {
		t.Error("two changes below one directory wait for each other")
	}
	if o.admit(now, far, []namespace.Target{{Ino: 3, Name: "/"}}) || o.admit(now, near, below) {
		t.Error("its move does not wait for an echo, or hold the others off")
	}
}

func TestX982AMoveThatHasHadItsEchoKeepsItsHoldsWhileItWaitsForAnother(t *testing.T) {
	o, now := &overtaken{echoed: wait.NewNotifier()}, time.Minute
	var jobs [3]*job
	for i := range jobs {
		jobs[i] = &job{from: &Client{Ctx: t.Context(), Number: uint64(i + 1), Wake: wait.NewNotifier()}}
		jobs[i].from.NoteAwaited(int64(now-time.Millisecond), nil)
	}
	saver, mover, toucher := jobs[0], jobs[1], jobs[2]
	top, dir := namespace.Target{Ino: 2, Name: "/"}, namespace.Target{Ino: 3, Name: "/"}
	passed := func(t namespace.Target) namespace.Target { t.Passed = true; return t }
	save, move := []namespace.Target{passed(top), passed(dir)}, []namespace.Target{passed(top), dir}
	o.admit(now, saver, save)
	o.admit(now, mover, move)
	o.admit(now, saver, save)
	o.admit(now, toucher, []namespace.Target{top})

	mover.from.NoteAwaited(int64(now), nil)
	if o.next(now) != mover || o.admit(now, mover, move) {
		t.Fatal("the move does not wait for the change above it")
	}
	toucher.from.NoteAwaited(int64(now), nil)
	if o.next(now) != toucher || !o.admit(now, toucher, []namespace.Target{top}) {
		t.Fatal("that change does not go next")
	}
	if o.next(now) != mover || !o.admit(now, mover, move) || o.next(now) != saver {
		t.Error("the save goes before the move, which then needs another echo")
	}
}

func TestX979AChangeThatIsWrittenBehindIsHeldOffButNeedsNoEcho(t *testing.T) {
	o, now, far, near := overtake(t)
	behind := &job{from: near.from, delegated: true}
	dir := namespace.Target{Ino: 3, Name: "/"}
	below := []namespace.Target{{Ino: 3, Name: "/", Passed: true}, {Ino: 7, Name: "other"}}
	if !o.admit(now, behind, below) || o.admit(now, far, []namespace.Target{dir}) || o.admit(now, behind, below) {
		t.Error("a move above it does not wait for an echo, or could starve")
	}
}

func TestX979AnyPathMeetsOnlyAPathThatIsUntold(t *testing.T) {
	o, now, far, near := overtake(t)
	move, deep := []namespace.Target{namespace.AnyPath}, []namespace.Target{{Name: namespace.AnyPath.Name, Passed: true}}
	if !o.admit(now, near, move) || !o.admit(now, far, move) {
		t.Error("two moves wait for each other")
	}
	if !o.admit(now, near, deep) || o.admit(now, far, move) || o.admit(now, near, deep) {
		t.Error("a move does not wait for an echo, or could starve")
	}
	if !o.admit(now, &job{from: near.from}, move) {
		t.Error("it holds off another move")
	}
}

func TestX1403ASilentClientsNextChangeHoldsNobodyOffAgain(t *testing.T) {
	o, now, far, near := overtake(t)
	second := &job{from: far.from}
	now += holdOffFor
	if o.admit(now, second, oneFile) || o.next(now) != near || !o.admit(now, near, oneFile) {
		t.Fatal("just the live client's change should go on")
	}
	far.from.NoteAwaited(int64(now-time.Millisecond), nil)
	if o.next(now) != far || o.admit(now, far, oneFile) || o.admit(now, near, oneFile) {
		t.Error("once it has answered, it holds nobody off, and could starve")
	}
}

func TestX1453ChangesThatHeldNobodyOffDoNotKeepTheirClientSilent(t *testing.T) {
	o, now, far, near := overtake(t)
	now += holdOffFor
	stamp := now - time.Millisecond
	if o.next(now) != near || !o.admit(now, near, oneFile) || o.admit(now, &job{from: far.from}, oneFile) {
		t.Fatal("just the live client's change should go on")
	}
	far.from.NoteAwaited(int64(stamp), nil) // enough for its first change alone
	if o.next(now) != far || o.admit(now, far, oneFile) || o.admit(now, near, oneFile) {
		t.Error("once it has answered, it holds nobody off, and could starve")
	}
}

package primary

import (
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX979ASaveIsGuardedByWhatAFailedChangeBeforeItNamed(t *testing.T) {
	for _, failures := range []int{0, 1, 2 * maxUnnoted} {
		r, root := newRig(t), &wire.Ref{Ino: wire.RootIno}
		saver, mover := r.connect(), r.connect()
		made := mover.createOf(root, syscall.S_IFDIR|0o777)
		passed, other := mover.do(made).Attr.Ino, saver.mkdir(root)
		mover.NoteAwaited(int64(r.clock), nil) // and then it dies
		r.clock++

		for i := range failures {
			failing := saver.createOf(&wire.Ref{Ino: 12345}, syscall.S_IFDIR)
			failing.Followed = []uint64{other.Ino}
			if i == failures-1 {
				failing.Followed[0] = passed
			}
			saver.send(failing)
		}
		saver.do(saver.saveOf(other, true))

		move := &wire.Rename{FromDir: root, FromName: made.GetCreate().Name, ToDir: root, ToName: []byte("moved")}
		id := mover.send(&wire.Request{Caller: caller, Op: &wire.Request_Rename{Rename: move}})
		r.sequence()
		if waits := mover.replies[id] == nil && mover.TakeEchoWanted(); waits != (failures > 0) || len(saver.followed.links) > 0 {
			t.Errorf("after %d failures, the late move waits: %v; %d links are kept", failures, waits, len(saver.followed.links))
		}
	}
}

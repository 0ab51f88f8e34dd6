package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// asLocalUser runs do as a local user, and waits for it for a while.
func asLocalUser(uid int, do func() error) error {
	outcome := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		unix.Setfsgid(uid)
		unix.Setfsuid(uid)
		outcome <- do()
	}()
	select {
	case err := <-outcome:
		return err
	case <-time.After(30 * time.Second):
		return errors.New("it still hangs after 30 s")
	}
}

// A server ends a whole stream at an unknown field that is a protobuf group. A mount that passed
// one on from a local user would send it again and again, ahead of everybody's changes.
// The sender here is root, who at a centre is nobody: it has no account, and may write nothing.
func TestG8ALocalUserCannotStopASharedMount(t *testing.T) {
	if gridtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	const ada = 502
	g := newTarget(t)
	g.Run("centre", "map", "harwell", "ada", fmt.Sprint(ada))
	dir := g.AddMount(gridtest.North, "--credential=harwell")
	top, err := os.Open(dir)
	succeed(t, err)
	defer top.Close()
	save := func(name string) error {
		return asLocalUser(ada, func() error {
			fd, err := unix.Openat(int(top.Fd()), name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			_, err = unix.Write(fd, secret)
			return errors.Join(err, unix.Close(fd))
		})
	}
	mount, _ := agent.MountedOn(dir)
	outsider, err := agent.Dial(t.Context(), mount)
	succeed(t, err)
	defer outsider.Close()
	send := func(unknown []byte) error {
		padding := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2000))
		remove := &wire.Remove{Dir: root, Name: []byte("nothing")}
		remove.ProtoReflect().SetUnknown(append(padding, unknown...))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := outsider.Do(ctx, &wire.Request{Op: &wire.Request_Remove{Remove: remove}})
		return err
	}

	t.Log("without the group:", send(nil))
	succeed(t, save("before"))

	t.Log("with the group:", send(protowire.AppendTag(protowire.AppendTag(nil, 1001, protowire.StartGroupType), 1001, protowire.EndGroupType)))
	if err := save("after"); err != nil {
		t.Errorf("after one request from a local user with no account, Ada cannot save: %v", err)
	}

	// Nor does any kind of request with nothing in it.
	kinds := new(wire.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range kinds.Len() {
		bare := new(wire.Request)
		bare.ProtoReflect().Mutable(kinds.Get(i))
		if _, err := outsider.Do(t.Context(), bare); err != nil && strings.Contains(err.Error(), "does not answer") {
			t.Errorf("an empty %s got no answer: %v", kinds.Get(i).Name(), err)
		}
	}
	if err := save("last"); err != nil {
		t.Errorf("after empty requests from a local user with no account, Ada cannot save: %v", err)
	}
}

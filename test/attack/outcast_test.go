package attack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/test/gridtest"
)

const north, south, witness = gridtest.North, gridtest.South, gridtest.Witness

// A vigil has clients that keep trying, while the grid is broken and mended.
type vigil struct {
	*tokenTarget
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup
	tries   atomic.Int64
	saves   atomic.Int64 // Ada's
}

// Each fault revokes one more user, at a moment that some server misses or forgets.
// Meanwhile Ada, whose tokens last seconds, is never turned away.
func TestARevocationHoldsThroughFaults(t *testing.T) {
	gridtest.Long(t)
	ctx, cancel := context.WithCancel(t.Context())
	v := &vigil{tokenTarget: newTokenTarget(t), t: t, ctx: ctx}
	defer func() { cancel(); v.running.Wait(); t.Logf("%d tries, and %d saves", v.tries.Load(), v.saves.Load()) }()
	succeed(t, errors.Join(v.ada.Mkdir(ctx, "common", 0o777), v.ada.WriteFile(ctx, "common/notice", secret, 0o666)))
	v.work(north)
	v.work(south)
	faults := []func(revoke func()){
		func(revoke func()) { revoke(); v.Kill(v.Status().Primary) },
		func(revoke func()) { v.Cut(south, north); v.Cut(south, witness); v.alone(north); revoke() },
		func(revoke func()) { v.Pause(north); v.alone(south); revoke() },
		func(revoke func()) { v.SaveDisk(north, "old"); revoke(); v.Rollback(north, "old"); v.Start(north) },
		func(revoke func()) { revoke(); v.Kill(north, south, witness); v.Start(north); v.outlast() },
		func(revoke func()) {
			v.Kill(south)
			v.alone(north)
			revoke()
			v.Kill(north)
			v.Start(south)
			v.outlast()
		},
	}
	for i, fault := range faults {
		fault(v.enrol(fmt.Sprint("eve", i)))
		v.outlast()
		v.Heal()
		v.Resume(north)
		v.Start(north, south, witness)
		v.WaitHealthy()
		goal := v.saves.Load() + 10
		gridtest.Eventually(t, "Ada to save", func() error {
			if v.saves.Load() < goal {
				return errors.New("she has not")
			}
			return nil
		})
	}
}

// outlast passes the time in which leases end, and stores notice that they have no primary.
func (v *vigil) outlast() { time.Sleep(4 * time.Second) }

func (v *vigil) alone(site string) {
	v.WaitFor(site+" to go on alone", func(r *status.Report) bool { return r.Mode == status.SingleSite && r.LeaseSite == site })
}

func (v *vigil) dialAs(o client.Options) *client.Client {
	c, err := client.Dial(v.ctx, v.ConfigPath(), o)
	succeed(v.t, err)
	v.t.Cleanup(func() { c.Close() })
	return c
}

// repeat calls try until the test ends, or until it returns an error.
func (v *vigil) repeat(try func() error) {
	v.running.Go(func() {
		for ; v.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			v.tries.Add(1)
			if err := try(); err != nil {
				v.t.Errorf("%s %v", time.Now().Format("15:04:05.000"), err)
				return
			}
		}
	})
}

func (v *vigil) work(site string) {
	c := v.dialAs(client.Options{Site: site, Token: func(context.Context) (string, error) {
		return v.issuer.Token(testissuer.Claims{"exp": time.Now().Add(10 * time.Second).Unix()}), nil
	}})
	v.repeat(func() error {
		saveErr := c.WriteFile(v.ctx, "common/"+site, secret, 0o644)
		if saveErr == nil {
			v.saves.Add(1)
		}
		_, err := c.ReadFile(v.ctx, "secret")
		if err = errors.Join(saveErr, err); errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("at %s, Ada was turned away: %w", site, err)
		}
		return nil
	})
}

// enrol gives a user clients at both sites, by credential and by token, each with a file
// open. Once revoked, none may change anything, or read what is saved afterwards.
func (v *vigil) enrol(user string) (revoke func()) {
	v.Run("user", "add", user)
	v.Run("credential", "issue", "user/"+user)
	token := v.issuer.Token(testissuer.Claims{"sub": user, "name": user})
	var attempts []func() error
	for _, site := range []string{north, south} {
		for _, o := range []client.Options{
			{Site: site, Credential: v.Config().Credential(user)},
			{Site: site, Token: func(context.Context) (string, error) { return token, nil }},
		} {
			c := v.dialAs(o)
			held, err := c.Create(v.ctx, fmt.Sprint("common/", user, len(attempts)))
			succeed(v.t, err)
			attempts = append(attempts, func() error {
				_, err := held.Write(secret[:100])
				return errors.Join(err, held.Sync())
			}, func() error {
				return c.WriteFile(v.ctx, "common/notice", []byte(user), 0o666)
			}, func() error {
				if data, err := c.ReadFile(v.ctx, "common/notice"); !bytes.HasPrefix(data, []byte("after "+user)) {
					return errors.Join(err, errors.New("it is from before"))
				}
				return nil
			})
		}
	}
	return func() {
		site := "--site=" + v.Status().LeaseSite
		v.Run("credential", "revoke", "user/"+user, site)
		succeed(v.t, v.Client(v.Status().LeaseSite).WriteFile(v.ctx, "common/notice", append([]byte("after "+user), secret...), 0o666))
		for i, attempt := range attempts {
			v.repeat(func() error {
				if attempt() == nil {
					return fmt.Errorf("%s is revoked, and attempt %d succeeded", user, i)
				}
				return nil
			})
		}
	}
}

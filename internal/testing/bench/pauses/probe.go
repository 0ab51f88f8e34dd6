package pauses

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/faults"
)

const (
	// fileSize is too much to go inline in the journal, so every call needs the stores.
	fileSize = 160 << 10
	rest     = 25 * time.Millisecond
)

// A probe makes one kind of call over and over, through one site's mount.
type probe struct {
	site   int
	writes bool
	path   string
	file   *os.File // a writer's, kept open until a call fails

	mu    sync.Mutex
	calls []call
}

type call struct {
	began, ended time.Time
	stale        bool
	err          error
}

// newProbes makes a file for each site to write and the other to read.
func newProbes(mounts [2]string, folder string) (probes []*probe, err error) {
	for site := range mounts {
		name := filepath.Join(folder, fmt.Sprint("from-", site))
		writer := &probe{site: site, writes: true, path: filepath.Join(mounts[site], name)}
		if err := os.WriteFile(writer.path, make([]byte, fileSize), 0o644); err != nil {
			return nil, err
		}
		probes = append(probes, writer, &probe{site: 1 - site, path: filepath.Join(mounts[1-site], name)})
	}
	return probes, nil
}

func (p *probe) run(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(rest) {
		c := call{began: time.Now()}
		if p.writes {
			c.err = p.write()
		} else {
			c.stale, c.err = p.read()
		}
		c.ended = time.Now()
		p.mu.Lock()
		p.calls = append(p.calls, c)
		p.mu.Unlock()
	}
	p.file.Close() // all that it had is synced
}

func (p *probe) write() (err error) {
	if p.file == nil {
		if p.file, err = os.OpenFile(p.path, os.O_WRONLY, 0); err != nil {
			return err
		}
	}
	if _, err = p.file.WriteAt(bytes.Repeat([]byte(rand.Text()[:16]), fileSize/16), 0); err == nil {
		err = p.file.Sync()
	}
	if err != nil {
		p.file.Close() // a failed save stays failed on its handle
		p.file = nil
	}
	return err
}

func (p *probe) read() (stale bool, err error) {
	file, err := os.Open(p.path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if _, err := io.ReadFull(file, make([]byte, fileSize)); err != nil {
		return false, err
	}
	var flag [1]byte
	_, err = unix.Fgetxattr(int(file.Fd()), "user.twinfs.stale", flag[:])
	return flag[0] == '1', err
}

// warned reports whether a call told its program that the lease is out of reach.
func (c call) warned() bool { return c.stale || errors.Is(c.err, syscall.EROFS) }

// settled reports whether a call begun after a time has ended as it should.
func (p *probe) settled(after time.Time, stranded bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.calls) == 0 {
		return false
	}
	last := p.calls[len(p.calls)-1]
	return last.began.After(after) && last.warned() == stranded && (stranded || last.err == nil)
}

// count returns how many calls that began after a time have had an outcome.
func (p *probe) count(since time.Time, o faults.Outcome) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.calls {
		had := o == faults.Saved && p.writes && c.err == nil ||
			o == faults.ReadOnly && errors.Is(c.err, syscall.EROFS) ||
			o == faults.FlaggedRead && c.stale && c.err == nil
		if had && !c.began.Before(since) {
			n++
		}
	}
	return n
}

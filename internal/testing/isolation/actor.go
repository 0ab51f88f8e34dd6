package isolation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Mallory's processes keep in step with the measuring one by lines of text. Each says when
// it is prepared, is told to begin, and says when it is at full stretch. When its input ends it
// finishes, and says what it got done.

// actors are Mallory's processes.
type actors []*process

type process struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Scanner
}

// startActors returns once they are prepared.
func startActors(ctx context.Context, o Options, load Load, dir string) (all actors, err error) {
	for rank := range max(load.processes, 1) {
		p := &process{Cmd: exec.CommandContext(ctx, o.Actor[0], slices.Concat(o.Actor[1:], []string{load.Name, dir, strconv.Itoa(rank)})...)}
		in, inErr := p.StdinPipe()
		out, outErr := p.StdoutPipe()
		p.Stderr, p.in, p.out = os.Stderr, in, bufio.NewScanner(out)
		if err = errors.Join(inErr, outErr, p.Start()); err != nil {
			break
		}
		all = append(all, p)
	}
	if err == nil {
		_, err = all.hear()
	}
	if err != nil {
		all.kill()
	}
	return all, err
}

// hear waits for a line from each, and returns the last.
func (all actors) hear() (line string, err error) {
	for _, p := range all {
		if !p.out.Scan() {
			return "", errors.New("the load failed")
		}
		line = p.out.Text()
	}
	return line, nil
}

// work runs the load for at least d, and at full stretch for at least a quarter of that.
func (all actors) work(d time.Duration) (report string, err error) {
	began := time.Now()
	for _, p := range all {
		fmt.Fprintln(p.in, "begin")
	}
	if _, err := all.hear(); err != nil {
		return "", err
	}
	time.Sleep(max(d-time.Since(began), d/4))
	for _, p := range all {
		p.in.Close()
	}
	return all.hear()
}

func (all actors) kill() {
	for _, p := range all {
		p.Process.Kill()
		p.Wait()
	}
}

// An actor is one of Mallory's processes, as a load sees it. A failure to prepare panics
// with a failure, which Act turns back into an error.
type actor struct {
	site
	rank    int
	ctx     context.Context // ends when it is time to finish
	dialer  *transport.Dialer
	router  *metaclient.Router
	session *metaclient.Session
	home    *wire.Ref

	begun             chan struct{}
	out               io.Writer
	stretched         sync.Once
	working           sync.WaitGroup
	accepted, refused atomic.Int64
	refusal           atomic.Pointer[error]
	note              string
}

type failure struct{ error }

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// Act is one of Mallory's processes.
func Act(ctx context.Context, name, dir string, rank int, in io.Reader, out io.Writer) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			f, ok := cause.(failure)
			if !ok {
				panic(cause)
			}
			err = f.error
		}
	}()
	i := slices.IndexFunc(Loads, func(l Load) bool { return l.Name == name })
	if i < 0 {
		return fmt.Errorf("there is no load called %q", name)
	}
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	a := &actor{site: must(openSite(dir)), rank: rank, ctx: ctx, begun: make(chan struct{}), out: out}
	go func() { // which ends with the process, if not before
		defer finish()
		lines := bufio.NewScanner(in)
		lines.Scan()
		close(a.begun)
		lines.Scan()
	}()
	Loads[i].act(a)
	a.stretch()
	a.working.Wait()

	var report []string
	if a.accepted.Load()+a.refused.Load() > 0 {
		report = append(report, fmt.Sprintf("%d calls succeeded, %d refused", a.accepted.Load(), a.refused.Load()))
	}
	if refusal := a.refusal.Load(); refusal != nil {
		report = append(report, fmt.Sprintf("the last with %.100q", *refusal))
	}
	if a.note != "" {
		report = append(report, a.note)
	}
	_, err = fmt.Fprintln(out, strings.Join(report, "; "))
	return err
}

// begin ends the preparation, and waits while the quiet grid is measured.
func (a *actor) begin() {
	fmt.Fprintln(a.out, "prepared")
	<-a.begun
}

func (a *actor) stretch() { a.stretched.Do(func() { fmt.Fprintln(a.out, "at full stretch") }) }

// repeat keeps n calls going until it is time to finish.
func (a *actor) repeat(n int, call func(worker int) error) {
	for worker := range n {
		a.working.Go(func() {
			for err := call(worker); a.ctx.Err() == nil; err = call(worker) {
				if err == nil {
					a.accepted.Add(1)
				} else {
					a.refused.Add(1)
					a.refusal.Store(new(err))
				}
			}
		})
	}
}

// connect makes the actor a client of its own, which can send whatever it likes.
func (a *actor) connect() {
	a.dialer = must(a.site.dialer("mallory"))
	a.router = metaclient.New(metaclient.Options{Dialer: a.dialer})
	a.session = must(a.router.Session(a.ctx))
	home := &wire.Lookup{Dir: root, Names: [][]byte{[]byte("mallory")}}
	a.home = must(a.router.Do(a.ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: home}})).Attr.Ref()
}

func (a *actor) send(req *wire.Request) error {
	_, err := a.router.Do(a.ctx, req)
	return err
}

func (a *actor) create(dir *wire.Ref, name string, mode uint32) *wire.Reply {
	create := &wire.Create{Dir: dir, Name: []byte(name), Mode: mode, Read: true, Write: true}
	return must(a.router.Do(a.ctx, &wire.Request{Op: &wire.Request_Create{Create: create}}))
}

func (a *actor) save(file *wire.Ref, upload *wire.Upload, edits ...*wire.Edit) error {
	save := &wire.Save{File: file, Brief: true, Edits: edits}
	if upload != nil {
		save.Uploads = []*wire.Upload{upload}
	}
	return a.send(&wire.Request{Op: &wire.Request_Save{Save: save}})
}

// oneByte returns an upload that travels in its save.
func (a *actor) oneByte() *wire.Upload {
	data := []byte{1}
	return &wire.Upload{Id: a.session.NewBlob(), Size: 1, Inline: data, Checksum: wire.Checksum(0, data)}
}

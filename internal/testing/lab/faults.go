package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// startPatience is how long Start waits for a process to answer. One that is
// still recovering by then has been started all the same.
const startPatience = 10 * time.Second

// resolve turns names into processes. A site's name means its servers.
func (l *lab) resolve(targets []string) ([]*process, error) {
	all := slices.Concat(l.servers, l.relays, l.clients())
	var chosen []*process
	for _, target := range targets {
		found := false
		for _, p := range all {
			if p.name == target || p.site == target && p.isServer() {
				found = true
				if !slices.Contains(chosen, p) {
					chosen = append(chosen, p)
				}
			}
		}
		if !found {
			return nil, fmt.Errorf("there is no site, node, mount or gateway called %q; `twinfs lab ps` lists them", target)
		}
	}
	return chosen, nil
}

// obey carries out an order.
func (l *lab) obey(ctx context.Context, o order) error {
	if o.Action == inspect {
		return nil
	}
	started, err := l.inflict(o)
	if err != nil {
		return err
	}
	// No lock is held here, so that other faults can land during a start.
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for p, incarnation := range started {
		for !incarnation.ended() && ctx.Err() == nil && l.answers(ctx, p) != nil {
			time.Sleep(pollInterval)
		}
		if incarnation.ended() && incarnation.crash != nil {
			return incarnation.crash
		}
	}
	return nil
}

func (l *lab) inflict(o order) (started map[*process]*incarnation, err error) {
	l.faults.Lock()
	defer l.faults.Unlock()
	if l.stopped {
		return nil, errors.New("the grid is stopping")
	}
	targets, err := l.resolve(o.Targets)
	if err != nil {
		return nil, err
	}
	switch o.Action {
	case Start:
		return startAll(targets)
	case Kill:
		err = kill(targets)
	case Stop:
		err = terminate(targets)
	case Stall:
		stall(targets)
	case Pause:
		pause(targets)
	case Resume:
		signalAll(targets, syscall.SIGCONT)
	case Wipe:
		err = wipe(targets)
	case install:
		for _, p := range targets {
			p.program = o.Program
		}
	case saveDisk:
		err = l.saveDisks(targets, o.Label)
	case rollback:
		err = l.rollBack(targets, o.Label)
	case breakDisk:
		err = breakDisks(targets, o.Fault)
	case fillDisk:
		err = fillDisks(targets, o.Leave)
	case swapDisk:
		err = l.swapDisks(targets)
	case slow:
		err = l.slow(targets, o.Slowness)
	case cut:
		err = l.cut(o.From, o.To, o.OneWay)
	case heal:
		l.link.Heal()
	case setLink:
		if err = o.Link.Validate(); err == nil {
			l.link.SetConditions(o.Link)
		}
	default:
		err = fmt.Errorf("this lab cannot %q; is it another version of twinfs?", o.Action)
	}
	return nil, err
}

// startAll starts those that are not alive.
func startAll(processes []*process) (map[*process]*incarnation, error) {
	started := map[*process]*incarnation{}
	for _, p := range processes {
		if p.alive() != nil {
			continue
		}
		incarnation, err := p.start()
		if err != nil {
			return nil, err
		}
		started[p] = incarnation
	}
	return started, nil
}

func (l *lab) cut(from, to string, oneWay bool) error {
	if err := l.link.Cut(from, to); err != nil {
		return fmt.Errorf("%w; name two of %s, %s, witness and, with --centres, centre", err, l.grid.Sites[0], l.grid.Sites[1])
	}
	if oneWay {
		return nil
	}
	return l.link.Cut(to, from)
}

func withDisks(processes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return !p.isServer() })
}

func wipe(targets []*process) error {
	if err := kill(targets); err != nil {
		return err
	}
	for _, p := range targets {
		if p.node.Data == "" { // it is neither a server nor a relay
			continue
		}
		if err := emptyDir(p.node.Data); err != nil {
			return err
		}
	}
	return nil
}

// emptyDir keeps the folder itself, which may be a file system of its own.
func emptyDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
	}
	return err
}

func (l *lab) savedDisk(p *process, label string) string {
	return filepath.Join(l.grid.Dir, savedDir, label, p.name)
}

func checkLabel(label string) error {
	if label != filepath.Base(label) || strings.HasPrefix(label, ".") || label == "/" {
		return fmt.Errorf("the label %q is not a plain name", label)
	}
	return nil
}

// saveDisks copies disks as they are at one instant, by pausing their nodes.
func (l *lab) saveDisks(targets []*process, label string) error {
	if err := checkLabel(label); err != nil {
		return err
	}
	targets = withDisks(targets)
	running := slices.DeleteFunc(slices.Clone(targets), func(p *process) bool { return p.state().State != "running" })
	pause(running)
	defer signalAll(running, syscall.SIGCONT)
	for _, p := range targets {
		if err := copyDisk(p.node.Data, l.savedDisk(p, label)); err != nil {
			os.RemoveAll(l.savedDisk(p, label))
			return err
		}
	}
	return nil
}

func (l *lab) rollBack(targets []*process, label string) error {
	if err := checkLabel(label); err != nil {
		return err
	}
	targets = withDisks(targets)
	for _, p := range targets {
		if _, err := os.Stat(l.savedDisk(p, label)); err != nil {
			return fmt.Errorf("%s has no saved disk called %q; `twinfs lab save-disk` makes one", p.name, label)
		}
	}
	if err := kill(targets); err != nil {
		return err
	}
	for _, p := range targets {
		if err := copyDisk(l.savedDisk(p, label), p.node.Data); err != nil {
			return err
		}
	}
	return nil
}

// copyDisk makes one folder like another. Unlike os.CopyFS, cp keeps holes.
func copyDisk(from, to string) error {
	if err := emptyDir(to); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", from+"/.", to).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", from, err, output)
	}
	return nil
}

package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab/link"
)

const (
	controlSocket = "lab.sock"
	controlPath   = "/v1/order"
	maxOrder      = 64 << 10
)

// Action is something that a lab can be told to do.
type Action string

// What Do can do to processes. Doing it twice is the same as doing it once.
const (
	Kill   Action = "kill"
	Stop   Action = "stop"
	Start  Action = "start"
	Pause  Action = "pause"
	Stall  Action = "stall" // a pause of StallTime
	Resume Action = "resume"
	Wipe   Action = "wipe"
)

const (
	inspect  Action = "inspect"
	cut      Action = "cut"
	heal     Action = "heal"
	setLink  Action = "set-link"
	saveDisk Action = "save-disk"
	rollback Action = "rollback"
	install  Action = "install"

	breakDisk Action = "break-disk"
	fillDisk  Action = "fill-disk"
	swapDisk  Action = "swap-disk"
	slow      Action = "slow"
)

// order is a request on the control socket. The reply is the State afterwards.
type order struct {
	Action   Action
	Targets  []string
	Label    string
	Program  string
	From, To string
	OneWay   bool
	Link     link.Conditions
	Fault    faultfs.Fault
	Leave    int64
	Slowness Slowness
}

// State is a lab's own view of its grid, as opposed to what the nodes believe.
type State struct {
	Ready     bool             `json:"ready"`
	Processes []ProcessState   `json:"processes"`
	Link      link.Conditions  `json:"link"`
	Paths     []link.PathState `json:"paths"`
}

// ProcessState describes a node or a mount.
type ProcessState struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	State string `json:"state"` // running, paused, stopped (by the lab) or exited (by itself)
	PID   int    `json:"pid,omitempty"`
	// Metrics is the URL under which it serves /metrics, /healthz, /readyz and /debug/pprof/.
	Metrics string `json:"metrics"`
	// MountPoint is set if it is a mount.
	MountPoint   string `json:"mount_point,omitempty"`
	WritesBehind bool   `json:"writes_behind,omitempty"`
	// Disk is what the lab has done to its disk: failed, filled, read-only or hung.
	Disk     string   `json:"disk,omitempty"`
	Slowness Slowness `json:"slowness,omitzero"`
}

func (l *lab) state() *State {
	s := &State{Ready: l.ready.Load(), Link: l.link.Conditions(), Paths: l.link.Paths()}
	for _, p := range slices.Concat(l.servers, l.relays, l.clients()) {
		s.Processes = append(s.Processes, p.state())
	}
	return s
}

func (l *lab) serveOrder(w http.ResponseWriter, r *http.Request) {
	var o order
	if err := json.NewDecoder(io.LimitReader(r.Body, maxOrder)).Decode(&o); err != nil || r.URL.Path != controlPath {
		http.Error(w, "the lab did not understand; is it another version of twinfs?", http.StatusBadRequest)
	} else if err := l.obey(r.Context(), o); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	} else {
		json.NewEncoder(w).Encode(l.state())
	}
}

// withSocket calls use with a short name for the control socket in dir. A
// socket's path may have only 107 bytes, and dir's may have more.
func withSocket(dir string, use func(path string) error) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", d.Fd(), controlSocket))
}

// listenControl replaces any socket there, since the caller has locked dir.
func listenControl(dir string) (net.Listener, error) {
	var listener *net.UnixListener
	err := withSocket(dir, func(path string) (err error) {
		os.Remove(path)
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path}); err != nil {
			return err
		}
		listener.SetUnlinkOnClose(false) // path means nothing later
		if err = os.Chmod(path, 0o600); err != nil {
			listener.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("making the control socket in %s: %w", dir, err)
	}
	return listener, nil
}

// Remote controls a running lab. Each method returns once its effect is complete.
type Remote struct {
	dir    string
	client http.Client
}

// Control returns the remote control of whichever lab runs in dir.
func Control(dir string) *Remote {
	dial := func(ctx context.Context, _, _ string) (c net.Conn, err error) {
		err = withSocket(dir, func(path string) error {
			c, err = new(net.Dialer).DialContext(ctx, "unix", path)
			return err
		})
		return c, err
	}
	return &Remote{dir, http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}
}

func (r *Remote) ask(ctx context.Context, o order) (*State, error) {
	body, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://lab"+controlPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := r.client.Do(request)
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, os.ErrPermission):
		return nil, fmt.Errorf("the lab in %s belongs to another user; run this as that user", r.dir)
	case err != nil:
		return nil, fmt.Errorf("no lab is running in %s; start one with `twinfs up --dir %[1]s`", r.dir)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxOrder))
		return nil, errors.New(strings.TrimSpace(string(text)))
	}
	var s State
	return &s, json.NewDecoder(response.Body).Decode(&s)
}

func (r *Remote) tell(ctx context.Context, o order) error {
	_, err := r.ask(ctx, o)
	return err
}

// State returns the state of the lab's processes and link.
func (r *Remote) State(ctx context.Context) (*State, error) {
	return r.ask(ctx, order{Action: inspect})
}

// Do acts on nodes, mounts, or whole sites' servers, all at the same instant.
func (r *Remote) Do(ctx context.Context, action Action, targets ...string) error {
	return r.tell(ctx, order{Action: action, Targets: targets})
}

// Install has targets run another build of twinfs, from their next start on.
func (r *Remote) Install(ctx context.Context, program string, targets ...string) error {
	program, err := findProgram(program)
	if err != nil {
		return err
	}
	return r.tell(ctx, order{Action: install, Program: program, Targets: targets})
}

func findProgram(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// Cut silences the path between two sites, or only what from sends to to.
func (r *Remote) Cut(ctx context.Context, from, to string, oneWay bool) error {
	return r.tell(ctx, order{Action: cut, From: from, To: to, OneWay: oneWay})
}

// Heal ends every cut.
func (r *Remote) Heal(ctx context.Context) error { return r.tell(ctx, order{Action: heal}) }

// SetLink changes the link's delay, loss and rate.
func (r *Remote) SetLink(ctx context.Context, c link.Conditions) error {
	return r.tell(ctx, order{Action: setLink, Link: c})
}

// SaveDisk keeps a copy of a target's disks under a label. Running nodes are
// paused for as long as that takes.
func (r *Remote) SaveDisk(ctx context.Context, target, label string) error {
	return r.tell(ctx, order{Action: saveDisk, Targets: []string{target}, Label: label})
}

// Rollback kills a target and puts back the disks that were saved under a label.
func (r *Remote) Rollback(ctx context.Context, target, label string) error {
	return r.tell(ctx, order{Action: rollback, Targets: []string{target}, Label: label})
}

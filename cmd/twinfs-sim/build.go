package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/testing/gridsim/planted"
	"github.com/twinfs/twinfs/internal/testing/gridsim/sched"
)

const module = "github.com/twinfs/twinfs"

// covered are the packages of the servers and the client.
var covered = []string{
	"client", "internal/access/mount", "internal/client/...", "internal/cluster/...", "internal/meta/...", "internal/store/...",
	"internal/net/limits", "internal/net/pace", "internal/net/transport", "cmd/twinfs-sim",
}

func rebuildAndRun(o options) error {
	scratch, err := os.MkdirTemp("", "twinfs-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	program := cmp.Or(o.buildTo, filepath.Join(scratch, "twinfs-sim"))
	if err := build(o, scratch, program); err != nil || o.buildTo != "" {
		return err
	}
	return run(exec.Command(program, os.Args[1:]...))
}

func run(cmd *exec.Cmd) error {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

func askGo(args ...string) (string, error) {
	answer, err := exec.Command("go", args...).Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w; run this within the repository", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(answer)), nil
}

func build(o options, scratch, program string) error {
	goroot, err := askGo("env", "GOROOT")
	if err != nil {
		return err
	}
	files, err := sched.Overlay(goroot)
	if err != nil {
		return err
	}
	if o.plant != "" {
		root, err := askGo("list", "-m", "-f", "{{.Dir}}")
		if err != nil {
			return err
		}
		broken, err := planted.Overlay(root, o.plant)
		if err != nil {
			return err
		}
		maps.Copy(files, broken)
	}
	overlay, err := writeOverlay(scratch, files)
	if err != nil {
		return err
	}
	args := []string{"build", "-overlay", overlay, "-tags", sched.Tag, "-o", program}
	if o.cover != "" {
		args = append(args, "-cover", "-coverpkg", module+"/"+strings.Join(covered, ","+module+"/"))
	}
	cmd := exec.Command("go", append(args, module+"/cmd/twinfs-sim")...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	return run(cmd)
}

// writeOverlay returns the name of the file that `go build -overlay` takes.
func writeOverlay(dir string, files map[string]string) (string, error) {
	replace := map[string]string{}
	for i, path := range slices.Sorted(maps.Keys(files)) {
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[path], []byte(files[path]), 0o600); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // it is only strings
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, text, 0o600)
}

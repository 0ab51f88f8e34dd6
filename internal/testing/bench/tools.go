package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// A tool is a program that people save files with. Its script runs in an empty directory, with
// the local sources in $S, and makes a folder named tree.
type tool struct {
	name, needs, script string
	result              toolResult
}

// toolResult says how a tool's folder is checked.
type toolResult int

const (
	ownFiles     toolResult = iota // it has the same files through both mounts
	sameContents                   // and those of the source among them
	sameAttrs                      // with their modes and times
	nothingLeft                    // the script removes a copy of the source
)

var tools = []tool{
	{"cp", "cp --version", `cp -a "$S/tree" .`, sameAttrs},
	{"tar", "tar --version", `tar xf "$S/tree.tar"`, sameAttrs},
	{"rsync", "rsync --version", `rsync -a "$S/tree" .`, sameAttrs},
	{"git", "git --version", `git clone -q "file://$S/repository" tree`, sameContents},
	{"unzip", "unzip -v && python3 -V", `unzip -q "$S/tree.zip"`, sameContents},
	{"venv", "python3 -c 'import ensurepip'", `python3 -m venv tree`, ownFiles},
	{"zarr", "/usr/bin/python3 -c 'import zarr'", `/usr/bin/python3 -c '
import numpy, sys, zarr
chunks = int(sys.argv[1])
zarr.open("tree", mode="w", shape=(chunks, 512), chunks=(1, 512))[:] = numpy.random.rand(chunks, 512)' "$FILES"`, ownFiles},
	{"rm", "rm --version", `rm -rf tree`, nothingLeft},
}

// sourceScripts make from the tree what some tools start with.
var sourceScripts = map[string]string{
	"tar":   `tar cf tree.tar tree`,
	"unzip": `python3 -m zipfile -c tree.zip tree`,
	"git":   `cp -a tree repository && cd repository && git init -q && git add . && git -c user.name=a -c user.email=a@example.org commit -qm tree`,
}

// ToolNames lists the programs that Tools can run.
func ToolNames() (names []string) {
	for _, t := range tools {
		names = append(names, t.name)
	}
	return names
}

// ToolsOptions describes a run of Tools.
type ToolsOptions struct {
	Tools       []string
	On, From    string // the directories to write through, and to check through
	Files, Dirs int    // of the source
	Size        int
}

// A ToolTime is how long one tool took.
type ToolTime struct {
	Tool    string  `json:"tool"`
	Missing bool    `json:"missing,omitempty"` // it is not installed
	Files   int     `json:"files"`             // of the source; for venv and zarr, that they made
	Seconds float64 `json:"seconds"`
}

// MsPerFile shares the whole time out among the files, with that of directories and of starting.
func (t ToolTime) MsPerFile() float64 { return t.Seconds * 1000 / float64(t.Files) }

// Tools times real programs as they save a tree of small files, one after another, and checks what
// they saved. It works on any file system. It returns the folder that it has left there.
func Tools(ctx context.Context, o ToolsOptions) (times []ToolTime, folder string, err error) {
	source, err := os.MkdirTemp("", "twinfs-tools-")
	if err != nil {
		return nil, "", err
	}
	defer os.RemoveAll(source)
	if err := makeSource(filepath.Join(source, "tree"), o); err != nil {
		return nil, "", err
	}
	run := toolsRun{o, source, "tools-" + rand.Text()}
	for _, name := range o.Tools {
		at := slices.IndexFunc(tools, func(t tool) bool { return t.name == name })
		if at < 0 {
			return times, run.folder, fmt.Errorf("%q is none of %v", name, ToolNames())
		}
		took, err := run.measure(ctx, tools[at])
		if err != nil {
			return times, run.folder, fmt.Errorf("%s: %w", name, err)
		}
		times = append(times, took)
	}
	return times, run.folder, nil
}

// makeSource gives the files old times and two modes, so that a copy which lacks them is noticed.
func makeSource(tree string, o ToolsOptions) error {
	contents := make([]byte, o.Size)
	for n := range o.Files {
		dir := filepath.Join(tree, fmt.Sprint("d", n%o.Dirs))
		file, when := filepath.Join(dir, fmt.Sprint("f", n)), time.Unix(1_600_000_000+int64(n), 0)
		rand.Read(contents)
		mode := []os.FileMode{0o644, 0o755}[n/o.Dirs%2]
		if err := cmp.Or(os.MkdirAll(dir, 0o755), os.WriteFile(file, contents, mode), os.Chtimes(file, when, when)); err != nil {
			return err
		}
	}
	return nil
}

type toolsRun struct {
	ToolsOptions
	source, folder string
}

func (r toolsRun) shell(ctx context.Context, dir, script string) error {
	cmd := exec.CommandContext(ctx, "sh", "-c", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "S="+r.source, fmt.Sprint("FILES=", r.Files))
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func (r toolsRun) measure(ctx context.Context, t tool) (ToolTime, error) {
	took := ToolTime{Tool: t.name, Files: r.Files}
	if took.Missing = r.shell(ctx, r.source, t.needs) != nil; took.Missing {
		return took, ctx.Err()
	}
	dir := filepath.Join(r.On, r.folder, t.name)
	err := cmp.Or(r.shell(ctx, r.source, sourceScripts[t.name]), os.MkdirAll(dir, 0o755))
	if err == nil && t.result == nothingLeft {
		err = r.shell(ctx, dir, `cp -r "$S/tree" .`)
	}
	if err != nil {
		return took, err
	}
	began := time.Now()
	if err := r.shell(ctx, dir, t.script); err != nil {
		return took, err
	}
	took.Seconds = time.Since(began).Seconds()

	seen := filepath.Join(r.From, r.folder, t.name, "tree")
	switch t.result {
	case ownFiles:
		took.Files, err = compareTrees(filepath.Join(dir, "tree"), seen, true)
	case nothingLeft:
		if _, statErr := os.Lstat(seen); !os.IsNotExist(statErr) {
			err = fmt.Errorf("%s is not gone (%v)", seen, statErr)
		}
	default:
		_, err = compareTrees(filepath.Join(r.source, "tree"), seen, t.result == sameAttrs)
	}
	return took, err
}

// compareTrees checks that each regular file of one tree is in another, and counts them.
func compareTrees(want, got string, attrs bool) (files int, err error) {
	err = fs.WalkDir(os.DirFS(want), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		files++
		return compareFiles(filepath.Join(want, name), filepath.Join(got, name), attrs)
	})
	return files, err
}

func compareFiles(want, got string, attrs bool) error {
	var contents [2][]byte
	var info [2]os.FileInfo
	for i, path := range []string{want, got} {
		var err error
		if contents[i], err = os.ReadFile(path); err != nil {
			return err
		}
		if info[i], err = os.Stat(path); err != nil {
			return err
		}
	}
	switch {
	case !bytes.Equal(contents[0], contents[1]):
		return fmt.Errorf("%s has other contents than %s", got, want)
	case attrs && (info[0].Mode() != info[1].Mode() || !info[0].ModTime().Equal(info[1].ModTime())):
		return fmt.Errorf("%s has %v and %v, but %s has %v and %v", got, info[1].Mode(), info[1].ModTime(), want, info[0].Mode(), info[0].ModTime())
	}
	return nil
}

package lanes

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Programs is a folder with the tests of every package, and the programs that grids run.
type Programs string

func (p Programs) folder(mode Mode) string {
	if mode.races() {
		return filepath.Join(string(p), "race")
	}
	return filepath.Join(string(p), "plain")
}

func (p Programs) of(mode Mode, pkg string) string {
	return filepath.Join(p.folder(mode), flat(pkg)+".test")
}

func flat(path string) string { return strings.ReplaceAll(strings.TrimPrefix(path, "./"), "/", "_") }

func output(ctx context.Context, dir, program string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", cmd, err, printed, &complaints)
	}
	return string(printed), nil
}

// Packages returns the folders that have tests, in the module of the working directory.
func Packages(ctx context.Context) ([]string, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}`
	listed, err := output(ctx, "", "go", "list", "-f", format, "./...")
	return strings.Fields(listed), err
}

// Build builds the packages' tests and the named commands for a mode. What is up to date costs little.
func (p Programs) Build(ctx context.Context, mode Mode, packages []string, commands ...string) error {
	if err := os.MkdirAll(p.folder(mode), 0o755); err != nil {
		return err
	}
	race := fmt.Sprint("-race=", mode.races())
	// One build compiles what the packages share, which the many would each do again.
	if _, err := output(ctx, "", "go", append([]string{"list", race, "-export", "-test", "-f={{0}}"}, packages...)...); err != nil {
		return err
	}
	var builds errgroup.Group
	builds.SetLimit(runtime.NumCPU())
	build := func(args ...string) {
		builds.Go(func() error {
			_, err := output(ctx, "", "go", args...)
			return err
		})
	}
	for _, command := range commands {
		build("build", race, "-buildvcs=false", "-ldflags=-w", "-o", p.folder(mode), command)
	}
	for _, pkg := range packages {
		build("test", race, "-c", "-vet=off", "-ldflags=-w", "-o", p.of(mode, pkg), pkg)
	}
	return builds.Wait()
}

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)`)

// Tests asks the built packages for their tests.
func (p Programs) Tests(ctx context.Context, packages []string) ([]Test, error) {
	var (
		lists errgroup.Group
		mu    sync.Mutex
		names = map[string]string{}
	)
	lists.SetLimit(runtime.NumCPU())
	for _, pkg := range packages {
		lists.Go(func() error {
			listed, err := output(ctx, pkg, p.of(Long, pkg), "-test.list="+testName.String())
			mu.Lock()
			defer mu.Unlock()
			names[pkg] = listed
			return err
		})
	}
	err := lists.Wait()
	var tests []Test
	for _, pkg := range packages {
		for name := range strings.FieldsSeq(names[pkg]) {
			tests = append(tests, Test{pkg, name})
		}
	}
	return tests, err
}

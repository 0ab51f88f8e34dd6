// Package layout holds the shape of the repository: the layers that
// docs/architecture.md lists, the size of files, and the documents' links.
package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

const (
	module       = "github.com/twinfs/twinfs/"
	maxFileLines = 600
)

var root = os.DirFS("../..")

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns the text of the project's files that have the suffix, by name.
func files(t *testing.T, suffix string) map[string]string {
	found := map[string]string{}
	names, _ := fs.Glob(root, "*"+suffix)
	for _, top := range []string{"client", "cmd", "deploy", "docs", "internal", "journal", "test"} {
		err := fs.WalkDir(root, top, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, suffix) {
				names = append(names, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range names {
		found[name] = read(t, name)
	}
	return found
}

// heads returns the comments and imports of every Go file that is not a test.
func heads(t *testing.T) map[string]*ast.File {
	parsed := map[string]*ast.File{}
	for name, text := range files(t, ".go") {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly|parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		parsed[name] = file
	}
	return parsed
}

// layers maps each package in the architecture's table to its row, from the top.
type layers map[string]int

func readLayers(t *testing.T) layers {
	_, table, _ := strings.Cut(read(t, "docs/architecture.md"), "\n## Packages\n")
	rows := layers{}
	for row, line := range regexp.MustCompile(`(?m)^\|.*`).FindAllString(table, -1) {
		for _, name := range regexp.MustCompile("`([a-z/-]+)`").FindAllStringSubmatch(line, -1) {
			rows[name[1]] = row
		}
	}
	return rows
}

// of finds a directory's row. One that is not listed is in its parent's.
func (l layers) of(dir string) (row int, listed bool) {
	for dir = strings.TrimPrefix(dir, "internal/"); dir != "."; dir = path.Dir(dir) {
		if row, listed = l[dir]; listed {
			break
		}
	}
	return row, listed
}

func TestImportsRunDownwards(t *testing.T) {
	layers := readLayers(t)
	for name, file := range heads(t) {
		own, listed := layers.of(path.Dir(name))
		if !listed {
			t.Errorf("%s is in no layer of docs/architecture.md", name)
		}
		for _, spec := range file.Imports {
			dir, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if row, _ := layers.of(dir); ours && row < own {
				t.Errorf("%s imports %s, which is in a layer above it", name, dir)
			}
		}
	}
}

// The program that runs a real grid must not be able to fill it with made-up users or files.
func TestTwinfsHasNoChecksOrBenchmarks(t *testing.T) {
	forTheLab := regexp.MustCompile(`^internal/testing/(lab|faultfs)(/|$)`) // `twinfs up` and `twinfs lab`
	imports := map[string][]string{}
	for name, file := range heads(t) {
		for _, spec := range file.Imports {
			if dir, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours {
				imports[path.Dir(name)] = append(imports[path.Dir(name)], dir)
			}
		}
	}
	for linked := []string{"cmd/twinfs"}; len(linked) > 0; linked = linked[1:] {
		for _, dir := range imports[linked[0]] {
			if strings.HasPrefix(dir, "internal/testing/") && !forTheLab.MatchString(dir) {
				t.Errorf("twinfs links %s, through %s; that belongs in twinfs-test", dir, linked[0])
			}
			linked = append(linked, dir)
		}
		delete(imports, linked[0])
	}
}

func TestTheTwoCheckersShareNoCode(t *testing.T) {
	for name, text := range files(t, ".go") {
		shared := strings.HasPrefix(name, "internal/testing/faults/") || strings.HasPrefix(name, "internal/testing/adapter/")
		if (shared || strings.HasPrefix(name, "test/oracle/")) && strings.Contains(text, module+"internal/testing/check") {
			t.Errorf("%s imports the other checker", name)
		}
	}
}

func TestEveryPackageOpensWithItsJob(t *testing.T) {
	described := map[string]bool{}
	for name, file := range heads(t) {
		comment := file.Doc.Text()
		if dir := path.Dir(name); !described[dir] {
			described[dir] = strings.HasPrefix(comment, "Package ") || strings.HasPrefix(comment, "Command ")
		}
	}
	for dir, ok := range described {
		if !ok {
			t.Errorf("%s has no package comment", dir)
		}
	}
}

func TestFilesAreShort(t *testing.T) {
	for name, text := range files(t, ".go") {
		if lines := strings.Count(text, "\n"); lines > maxFileLines && !strings.HasSuffix(name, ".pb.go") {
			t.Errorf("%s has %d lines; split it at %d", name, lines, maxFileLines)
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	relative := regexp.MustCompile(`\]\(([^):#]+)(#[^)]*)?\)`)
	for name, text := range files(t, ".md") {
		for _, link := range relative.FindAllStringSubmatch(text, -1) {
			if _, err := fs.Stat(root, path.Join(path.Dir(name), link[1])); err != nil {
				t.Errorf("%s links to %s, which is not there", name, link[1])
			}
		}
	}
}

// A link such as [`Replica.follow`](follow.go) or [`catalog.Save`](save.go) must name a function in that file.
func TestLinksToFunctionsFindThem(t *testing.T) {
	toFunction := regexp.MustCompile("\\[`(\\w+)\\.(\\w+)`\\]\\(([^):#]+\\.go)\\)")
	for name, text := range files(t, ".md") {
		for _, link := range toFunction.FindAllStringSubmatch(text, -1) {
			owner, function, file := link[1], link[2], path.Join(path.Dir(name), link[3])
			declared := regexp.MustCompile(`(?m)^func (\(\w+ \*?` + owner + `\) )?` + function + `\(`)
			if function != "go" && !declared.MatchString(read(t, file)) {
				t.Errorf("%s links to %s.%s, which is not in %s", name, owner, function, file)
			}
		}
	}
}

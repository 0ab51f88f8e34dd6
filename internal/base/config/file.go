package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/twinfs/twinfs/internal/base/durable"
)

const fileVersion = 1

// byteOrderMark is how some editors begin a file.
const byteOrderMark = "\ufeff"

const fileHeading = `# A twinfs grid. Every machine gets the same copy of this file. Relative paths
# start at its folder. Do not reorder the sites or the metadata servers: their
# order numbers them.

`

// document is the file's form of a Grid.
type document struct {
	Version  int            `toml:"version"`           // the file's format, which is 1
	ID       string         `toml:"id"`                // the grid's identity, which is stamped on every credential and data folder
	Sites    []string       `toml:"sites"`             // the two sites' names. Never reorder them: their order numbers them
	Link     string         `toml:"link,omitempty"`    // the address of the emulated link of `twinfs up`. Leave it out on a real network
	Console  string         `toml:"console,omitempty"` // the HOST:PORT of the web console
	Tuning   map[string]any `toml:"tuning,omitempty"`  // settings that differ from the defaults
	Nodes    []Node         `toml:"node"`              // a table for each server: two metadata servers and some stores at each site, and a witness. Never reorder the metadata servers
	Gateways []Gateway      `toml:"gateway,omitempty"` // a table for each HTTPS and WebDAV gateway
	S3       []Gateway      `toml:"s3,omitempty"`      // a table for each S3 gateway
	Relays   []Relay        `toml:"relay,omitempty"`   // a table for each relay at a computing centre
	Issuers  []Issuer       `toml:"issuer,omitempty"`  // a table for each OpenID provider whose tokens are accepted
}

// Load reads and checks a configuration file.
func Load(path string) (*Grid, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("configuration %s: %w; `twinfs init` or `twinfs up` makes one", path, fs.ErrNotExist)
	} else if err != nil {
		return nil, fmt.Errorf("configuration: %w", err)
	}
	g, err := parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	g.file, g.follower = filepath.Base(path), newFollower(g)
	return g, nil
}

func parse(text []byte, dir string) (*Grid, error) {
	var doc document
	text = bytes.TrimPrefix(text, []byte(byteOrderMark))
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty; copy it again from the folder that `twinfs init` wrote")
	}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&doc)
	// Another version explains unknown keys, so it is reported first.
	switch {
	case doc.Version != fileVersion && doc.Version != 0:
		return nil, fmt.Errorf("it has format version %d, and this twinfs reads version %d", doc.Version, fileVersion)
	case err != nil:
		return nil, explain(err, text)
	case doc.Version == 0:
		return nil, fmt.Errorf("it has no line `version = %d`, with which a grid's file begins", fileVersion)
	}
	if len(doc.Sites) != 2 {
		return nil, fmt.Errorf("a grid needs exactly 2 sites, and this has %d", len(doc.Sites))
	}
	g := &Grid{
		ID: doc.ID, Sites: [2]string(doc.Sites), Nodes: slices.Clone(doc.Nodes), Gateways: doc.Gateways, S3: doc.S3, Relays: doc.Relays, Issuers: doc.Issuers,
		Link: doc.Link, Console: doc.Console, Tuning: DefaultTuning(), Dir: dir, typed: doc.Nodes,
	}
	for _, key := range slices.Sorted(maps.Keys(doc.Tuning)) {
		if err := g.Tuning.Set(key, fmt.Sprint(doc.Tuning[key])); err != nil {
			return nil, err
		}
	}
	for i, n := range g.Nodes {
		if n.Data != "" && !filepath.IsAbs(n.Data) {
			g.Nodes[i].Data = filepath.Join(dir, n.Data)
		}
	}
	return g, g.Validate()
}

// explain puts a decoder's error on one line, with its place in the file.
func explain(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q; check its spelling", line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		if r := runeAt(text, line, column); r > unicode.MaxASCII { // the decoder would show its first byte
			what := "a character"
			switch {
			case r == utf8.RuneError:
				return fmt.Errorf("line %d is not UTF-8; save the file in that encoding", line)
			case unicode.IsSpace(r):
				what = "a no-break or other special space"
			}
			return fmt.Errorf("line %d, column %d: %#U is %s that cannot stand there; type it again in plain ASCII", line, column, r, what)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// runeAt returns the character at a decoder's position, which counts lines and bytes from 1.
func runeAt(text []byte, line, column int) rune {
	lines := bytes.Split(text, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 || column > len(lines[line-1]) {
		return 0
	}
	r, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return r
}

// DataAsTyped returns a node's data folder as the file has it, unless that has been changed since.
func (g *Grid) DataAsTyped(node Node) string {
	for _, n := range g.typed {
		if n.Name == node.Name && filepath.Join(g.Dir, n.Data) == node.Data {
			return n.Data
		}
	}
	return node.Data
}

// AddNode adds a node whose data folder is relative to the file's.
func (g *Grid) AddNode(node Node) {
	g.typed = append(g.typed, node)
	node.Data = filepath.Join(g.Dir, node.Data)
	g.Nodes = append(g.Nodes, node)
}

func (g *Grid) document() document {
	doc := document{
		Version: fileVersion, ID: g.ID, Sites: g.Sites[:], Nodes: slices.Clone(g.Nodes), Gateways: g.Gateways, S3: g.S3, Relays: g.Relays, Issuers: g.Issuers,
		Link: g.Link, Console: g.Console, Tuning: g.Tuning.overrides(),
	}
	for i, n := range doc.Nodes {
		doc.Nodes[i].Data = g.DataAsTyped(n)
	}
	return doc
}

// Save checks the grid and writes it to its Path. Of a file that is there, it changes only the lines that differ.
func (g *Grid) Save() error {
	if err := g.Validate(); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(g.Path())
	if errors.Is(err, fs.ErrNotExist) {
		text, err := toml.Marshal(g.document())
		if err != nil {
			return err
		}
		return durable.WriteFile(g.Path(), append([]byte(fileHeading), text...), 0o644)
	}
	var text []byte
	if err == nil {
		text, err = os.ReadFile(path)
	}
	if err == nil {
		text, err = g.edit(text)
	}
	if err != nil {
		return fmt.Errorf("configuration %s: %w", g.Path(), err)
	}
	return rewrite(path, text)
}

// rewrite replaces a file, and keeps its mode. It keeps its owner and group too, if this user may.
func rewrite(path string, text []byte) error {
	info, err := os.Stat(path)
	if err == nil {
		err = durable.WriteFile(path, text, info.Mode().Perm())
	}
	if err != nil {
		return err
	}
	if was, ok := info.Sys().(*syscall.Stat_t); ok && os.Lchown(path, int(was.Uid), int(was.Gid)) != nil {
		_ = os.Lchown(path, -1, int(was.Gid))
	}
	return nil
}

// Update changes the grid's file as it is now, which may not be as it was loaded. Other updates wait meanwhile.
func (g *Grid) Update(change func(now *Grid) error) error {
	lock, err := lockFile(g.Path())
	if err != nil {
		return fmt.Errorf("configuration: %w", err)
	}
	defer lock.Close()
	now, err := Load(g.Path())
	if err != nil {
		return err
	}
	if now.ID != g.ID {
		return fmt.Errorf("configuration %s is now another grid's", g.Path())
	}
	if err := change(now); err != nil {
		return err
	}
	return now.Save()
}

// lockFile locks the file that has a name. Whoever had the lock before may have given the name to another.
func lockFile(path string) (*os.File, error) {
	for {
		f, err := os.OpenFile(path, os.O_RDWR, 0) // as NFS needs for the lock
		if errors.Is(err, fs.ErrPermission) {
			f, err = os.Open(path)
		}
		if err != nil {
			return nil, err
		}
		lockErr := syscall.Flock(int(f.Fd()), syscall.LOCK_EX)
		locked, lockedErr := f.Stat()
		named, namedErr := os.Stat(path)
		if err = errors.Join(lockErr, lockedErr, namedErr); err == nil && os.SameFile(locked, named) {
			return f, nil
		}
		if f.Close(); err != nil {
			return nil, err
		}
	}
}

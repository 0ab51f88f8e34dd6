package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

// format is how a printer shows a file. The zero value gives its name, on a line.
type format struct {
	long, numeric, humanSizes bool
	json                      bool
	null                      bool // end each name with a zero byte, and quote none
}

// A printer shows the files that ls or find meets. As those programs do, it tells of a
// path that cannot be read, goes on with the others, and fails in the end.
type printer struct {
	client *client.Client
	as     format
	cmd    *cobra.Command
	out    *bufio.Writer
	names  *ownerNames
	shown  func(onGrid string) string

	printed bool
	failure error // the latest, which has yet to be told
}

func (a *app) newPrinter(ctx context.Context, cmd *cobra.Command, c *client.Client, as format) *printer {
	return &printer{client: c, as: as, cmd: cmd, out: bufio.NewWriter(cmd.OutOrStdout()), names: a.ownerNames(ctx), shown: a.shown}
}

// print shows the file at a path, under a label.
func (p *printer) print(ctx context.Context, path, label string, info *client.Info) (err error) {
	p.printed = true
	if !p.as.json && !p.as.long && !p.as.numeric {
		if p.as.null {
			_, err = fmt.Fprintf(p.out, "%s\x00", label)
		} else {
			_, err = fmt.Fprintln(p.out, human.Printable(label))
		}
		return err
	}
	d, err := describeFile(ctx, p.client, path, info)
	if err != nil {
		return err
	} else if p.as.json {
		d.Path = p.shown(path)
		d.nameOwners(p.names, info)
		return writeJSON(p.out, d)
	}
	label = human.Printable(label)
	if d.Target != "" {
		label += " -> " + human.Printable(d.Target)
	}
	size := strconv.FormatInt(d.Size, 10)
	if p.as.humanSizes {
		size = human.ShortBytes(d.Size)
	}
	user, group := strconv.Itoa(d.UID), strconv.Itoa(d.GID)
	if !p.as.numeric {
		user, group = p.owners(info)
	}
	_, err = fmt.Fprintf(p.out, "%-10s %3d %-8s %-8s %12s %s %s\n", unixMode(info.Mode()), d.Links, user, group, size, d.Modified.Format("2006-01-02 15:04"), label)
	return err
}

// owners returns the names of a file's user and group, or their numbers if they have none.
func (p *printer) owners(info *client.Info) (user, group string) {
	user, group = strconv.Itoa(info.UID()), strconv.Itoa(info.GID())
	return cmp.Or(p.names.name("user", uint32(info.UID())), user), cmp.Or(p.names.name("group", uint32(info.GID())), group)
}

// heading begins a directory's entries.
func (p *printer) heading(path string) {
	if p.printed {
		p.out.WriteByte('\n')
	}
	p.printed = true
	fmt.Fprintf(p.out, "%s:\n", human.Printable(path))
}

// note takes the outcome of one path.
func (p *printer) note(err error) {
	if err == nil {
		return
	}
	if p.failure != nil && p.cmd.Context().Err() == nil {
		p.out.Flush()
		p.cmd.PrintErrf("%s: %s\n", p.cmd.CommandPath(), oneLine(p.failure))
	}
	p.failure = err
}

func (p *printer) finish() error { return cmp.Or(p.out.Flush(), p.failure) }

// unixMode writes a mode as ls does. Go's own form has other letters, in other places.
func unixMode(mode fs.FileMode) string {
	text := []byte(mode.Perm().String())
	text[0] = typeLetter(mode)
	if text[0] == 'f' {
		text[0] = '-'
	}
	for _, special := range []struct {
		bit           fs.FileMode
		at            int
		with, without byte // the right to execute
	}{{fs.ModeSetuid, 3, 's', 'S'}, {fs.ModeSetgid, 6, 's', 'S'}, {fs.ModeSticky, 9, 't', 'T'}} {
		switch {
		case mode&special.bit == 0:
		case text[special.at] == 'x':
			text[special.at] = special.with
		default:
			text[special.at] = special.without
		}
	}
	return string(text)
}

// typeLetter is a file's type as find writes it.
func typeLetter(mode fs.FileMode) byte {
	return map[fs.FileMode]byte{
		0: 'f', fs.ModeDir: 'd', fs.ModeSymlink: 'l', fs.ModeNamedPipe: 'p', fs.ModeSocket: 's',
		fs.ModeDevice: 'b', fs.ModeDevice | fs.ModeCharDevice: 'c',
	}[mode.Type()]
}

// fileDescription is what ls, find and stat print.
type fileDescription struct {
	Path       string    `json:"path"`
	Name       string    `json:"name"`
	Type       string    `json:"type"`
	Target     string    `json:"target,omitempty"`
	Size       int64     `json:"size"`
	Mode       string    `json:"mode"`
	UID        int       `json:"uid"`
	GID        int       `json:"gid"`
	User       string    `json:"user,omitempty"` // the grid's name
	Group      string    `json:"group,omitempty"`
	Links      int       `json:"links"`
	Inode      uint64    `json:"inode"`
	Modified   time.Time `json:"modified"`
	Accessed   time.Time `json:"accessed"`
	Generation uint64    `json:"generation"`
	Sites      []string  `json:"sites,omitempty"`
	Stale      bool      `json:"stale"`
}

func describeFile(ctx context.Context, c *client.Client, name string, info *client.Info) (d fileDescription, err error) {
	d = fileDescription{
		Path: name, Name: info.Name(), Type: typeWord(info.Type()), Size: info.Size(), Mode: unixMode(info.Mode()),
		UID: info.UID(), GID: info.GID(), Links: info.Links(), Inode: info.ShownInode(), Modified: info.ModTime(), Accessed: info.AccessTime(),
		Generation: info.Generation(), Sites: info.Sites(), Stale: info.Stale(),
	}
	// A number that cannot be translated is shown as the grid has it.
	d.UID, _ = ownerNumber(ctx, "user", info)
	d.GID, _ = ownerNumber(ctx, "group", info)
	if info.Type() == fs.ModeSymlink {
		d.Target, err = c.Readlink(ctx, name)
	}
	return d, err
}

func (d *fileDescription) nameOwners(names *ownerNames, info *client.Info) {
	d.User, d.Group = names.name("user", uint32(info.UID())), names.name("group", uint32(info.GID()))
}

// typeWord is a file's type in JSON.
func typeWord(mode fs.FileMode) string {
	return cmp.Or(map[fs.FileMode]string{0: "file", fs.ModeDir: "directory", fs.ModeSymlink: "symlink"}[mode.Type()], "special")
}

package namespace

import (
	"bytes"
	"encoding/binary"
)

// A file gets a new path without changing when a directory above it moves. An archive can link that path only to one
// that it has too, so the diff also reports the paths that the file has kept. They are walked as if they were entries
// below the first of its new paths, which reports each once however the pages fall.

// linkMark comes before a link's directory and name. No entry's name has it.
const linkMark = "/"

// links lists a file's names in the newer snapshot. The mark alone stands for the one in the inode.
func (d *diff) links(n *inode) lister {
	return func(from []byte) (names [][]byte, next []byte) {
		alias, marked := bytes.CutPrefix(from, []byte(linkMark))
		if string(from) <= linkMark {
			names, alias = [][]byte{[]byte(linkMark)}, nil
		} else if !marked {
			return nil, nil
		}
		aliases, more := d.newer.names(aliasTable, n.ino, 0)(alias)
		for _, alias := range aliases {
			names = append(names, append([]byte(linkMark), alias...))
		}
		if more != nil {
			next = append([]byte(linkMark), more...)
		}
		return names, next
	}
}

// atLink returns the pair for one of links, or nil if it is not in the newer tree.
func (d *diff) atLink(n *inode, link []byte) *pair {
	if alias := link[len(linkMark):]; len(alias) > 0 {
		return d.atNewerName(n.ino, binary.BigEndian.Uint64(alias), alias[8:], maxWalked)
	}
	return d.atNewerName(n.ino, n.parent, n.name, maxWalked)
}

func (d *diff) atNewerName(ino, dir uint64, name []byte, height int) *pair {
	parent, known := d.newerDirs[dir]
	if !known {
		d.newerDirs[dir] = nil // as in steadyDir
		if is, _ := d.newer.inode(dir); height > 0 && d.newer.hasEntriesOf(is) {
			parent = d.atNewerName(dir, is.parent, is.name, height-1)
		}
		d.newerDirs[dir] = parent
	}
	if parent != nil {
		if p := d.below(parent, name); p.is != nil && p.is.ino == ino {
			return p
		}
	}
	return nil
}

// bringsLinks reports whether p is the first new path of a file whose other paths nothing else reports.
func (d *diff) bringsLinks(p *pair) bool {
	if p.is == nil || p.is.isDir() || p.is.links < 2 || p.isOneInode() {
		return false
	}
	first, known := d.firstNewPath[p.is.ino]
	if !known {
		if was, _ := d.older.inode(p.is.ino); was != nil && !d.differs(was, p.is) {
			first = d.findNewPath(p.is)
		}
		d.firstNewPath[p.is.ino] = first
	}
	return first == p.path
}

func (d *diff) findNewPath(n *inode) string {
	for from := []byte{}; from != nil; {
		var links [][]byte
		links, from = d.links(n)(from)
		for _, link := range links {
			if p := d.atLink(n, link); p != nil && !p.isOneInode() {
				return p.path
			}
			if len(d.resume) == 0 { // or a page could end where it began
				d.budget--
			}
		}
	}
	return ""
}

// keptLink returns the pair for one of links if the file had that path before. One that the caller cannot list is in none of their archives.
func (d *diff) keptLink(n *inode, link []byte) *pair {
	if p := d.atLink(n, link); p != nil && p.isOneInode() && p.reached && p.listed {
		return p
	}
	return nil
}

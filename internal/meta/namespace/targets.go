package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Target is what one change could undo of another's: an inode, or if it has a name, that entry of a directory.
type Target struct {
	Ino  uint64
	Name string
	// Passed says that the change's path only led through it. Moving it would undo that, but two such changes cannot undo each other.
	Passed bool
}

// wholeTree is the name in a Target for all that is below a directory.
const wholeTree = "/"

// maxPassed bounds the directories above a change that are among its targets.
const maxPassed = 256

var (
	// AnyPath is among the targets of a change to a directory or symbolic link that others may have passed.
	// It meets only untoldPath: two changes that have it do not undo each other for that.
	AnyPath = Target{Name: "paths"}
	// untoldPath stands for what a change has passed, if that is too much to list.
	untoldPath = Target{Name: AnyPath.Name, Passed: true}

	// Administrators' changes are few, and one can undo another through different keys.
	allAccounts = Target{Name: "accounts"}
	allQuotas   = Target{Name: "quotas"}
)

// targets returns those of a change that has been run on the keys before.
func (c *call) targets(before kv.Reader, req *wire.Request) []Target {
	targets, dirs := c.written(before, req)
	switch e, change := req.Effects(), req.GetSetAttr().GetChange(); {
	case e.Is(wire.WritesAccounts):
		targets = append(targets, allAccounts)
	case e.Is(wire.WritesQuotas):
		targets = append(targets, allQuotas)
	case change != nil && change.Mtime != nil:
		targets = append(targets, Target{Ino: e.Parts[0].Ref.GetIno(), Name: wholeTree})
	}
	if c.mould.passesAll(dirs, req.Followed) {
		return append(targets, c.mould.passed...)
	}
	links, theirDirs := followed(c.r, req.Followed)
	return slices.Concat(targets, links, passed(c.r, append(dirs, theirDirs...)))
}

// Followed returns the targets for symbolic links and directories that a path may have led through.
func Followed(r kv.Reader, inos []uint64) []Target {
	links, dirs := followed(r, inos)
	return append(links, passed(r, dirs)...)
}

// written returns the names and inodes that a change wrote, and the directories that they are in. It leaves
// out a directory whose inode is written only to count its subdirectories, or to name its holder.
func (c *call) written(before kv.Reader, req *wire.Request) (targets []Target, dirs []uint64) {
	targets, dirs = make([]Target, 0, 8), make([]uint64, 0, 2) // room for a save's
	setsAttrs := req.GetSetAttr() != nil || req.GetSetXattr() != nil
	for key, value := range c.tx.Writes {
		switch key[0] {
		case entryTable:
			targets, dirs = append(targets, Target{Ino: idOf(key), Name: string(key[keyHead:])}), append(dirs, idOf(key))
			if ino, kind, err := decodeEntry(value); err == nil && kind == typeDir && req.GetRename() != nil {
				targets = append(targets, Target{Ino: ino, Name: wholeTree}, AnyPath)
				targets = append(targets, c.leftBehind(before, ino, idOf(key))...)
			}
			if req.GetCreate() == nil && namesSymlink(before, key) {
				targets = append(targets, AnyPath)
			}
		case inodeTable:
			if n, err := decodeInode(idOf(key), value); setsAttrs || err != nil || !n.isDir() { // it fails if it is removed
				targets = append(targets, Target{Ino: idOf(key)})
				if err == nil && (setsAttrs || req.GetSave() != nil) {
					dirs = append(dirs, c.dirsOf(n)...)
				} else if err == nil { // a scan would make linking many names take the square of the time
					dirs = append(dirs, n.parent)
				}
			}
		}
	}
	return targets, dirs
}

// leftBehind returns the tree that a directory leaves by a move, since a program that is in the directory
// reaches that by ".." with no look-up. A target holds others off, so there is none for a caller
// who could not have moved all of that tree anyway.
func (c *call) leftBehind(before kv.Reader, ino, newParent uint64) []Target {
	dir, err := loadInode(before, ino)
	if err != nil || dir.parent == newParent {
		return nil
	}
	parent, err := loadInode(before, dir.parent)
	if err != nil || parent.mode&sticky != 0 && !c.owns(parent) {
		return nil
	}
	return []Target{{Ino: parent.ino, Name: wholeTree}}
}

func namesSymlink(r kv.Reader, entry []byte) bool {
	value, _ := r.Get(entry)
	_, kind, err := decodeEntry(value)
	return err == nil && kind == typeSymlink
}

// followed returns the targets for the symbolic links that a client names, the directories that they are in, and those that it names.
// A false word only costs whoever changes them a round trip.
func followed(r kv.Reader, inos []uint64) (targets []Target, dirs []uint64) {
	if len(inos) > wire.MaxFollowed || slices.Contains(inos, 0) {
		return []Target{untoldPath}, nil
	}
	for _, ino := range inos {
		var link inode
		switch found := link.glance(r, ino); {
		case found && link.isDir():
			dirs = append(dirs, ino)
		case !found || link.kind() != typeSymlink:
		case link.links > 1:
			targets = append(targets, untoldPath)
		default:
			targets, dirs = append(targets, Target{Ino: ino, Passed: true}), append(dirs, link.parent)
		}
	}
	return targets, dirs
}

// passed returns the targets for some directories and those above them.
func passed(r kv.Reader, dirs []uint64) (targets []Target) {
	for _, ino := range dirs {
		for !slices.ContainsFunc(targets, func(t Target) bool { return t.Ino == ino }) {
			if len(targets) == maxPassed {
				return append(targets, untoldPath)
			}
			targets = append(targets, Target{ino, wholeTree, true})
			if ino == wire.RootIno {
				break
			}
			var dir inode
			if !dir.glance(r, ino) {
				break
			}
			ino = dir.parent
		}
	}
	return targets
}

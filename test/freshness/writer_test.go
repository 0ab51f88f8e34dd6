package freshness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A writer changes one tree, through either mount.
type writer struct {
	*run
	*tree
	usual  rights
	now    state
	mount  string // of the present change
	serial int
}

// plant makes a tree whose directories mostly have the same rights.
func plant(r *run, name string, usual rights) *writer {
	w := &writer{run: r, tree: &tree{name: name}, usual: usual, mount: r.there}
	w.must(os.MkdirAll(w.mount+"/"+name+"/attic", 0o755))
	w.build(w.mount+w.dir(0), 0)
	w.step("planting", func() error { return nil })
	return w
}

func (w *writer) must(err error) {
	if err != nil {
		w.t.Errorf("the writer of %s, at or after %s: %v", w.name, w.now.by, err)
	}
}

// step makes a change that takes the tree to w.now, perhaps through other states.
func (w *writer) step(what string, change func() error, through ...state) {
	w.now.by = what + " there"
	if w.mount != w.there {
		w.now.by = what + " here"
	}
	w.begin(append(through, w.now)...)
	w.must(change())
	w.end(w.now)
	w.count("changes")
}

func (w *writer) inode(path string) uint64 {
	var st unix.Stat_t
	w.must(unix.Stat(path, &st))
	return st.Ino
}

// spare returns a path that no reader uses: in another directory, or beside the directory at a level.
func (w *writer) spare(level int) string {
	w.serial++
	if rand.N(2) == 0 {
		return fmt.Sprint(w.mount, w.dir(level), w.serial)
	}
	return fmt.Sprint(w.mount, "/", w.name, "/attic/", w.serial)
}

func write(path string, flags int, data []byte) error {
	f, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func (w *writer) newFile(path string) file {
	data := contents{}.plus(longest)
	w.must(write(path, os.O_WRONLY|os.O_CREATE, data.bytes()))
	return file{w.inode(path), data}
}

// build makes the directories from a level down, and their files.
func (w *writer) build(path string, level int) {
	w.must(errors.Join(unix.Mkdir(path, 0o700), unix.Chown(path, 0, w.usual.gid), unix.Chmod(path, w.usual.mode)))
	w.now.dirs[level] = directory{w.inode(path), w.usual}
	if level < leaf {
		w.build(path+"/d", level+1)
		return
	}
	for slot := range slots {
		w.now.files[slot] = w.newFile(path + "/" + slotName(slot))
	}
}

func (w *writer) change(mostlyNames bool) {
	// A writer that is in the readers' mount stops with that, so each mostly keeps to the other for a while.
	switch {
	case w.mount == w.there && rand.N(12) == 0:
		w.mount = w.here()
	case rand.N(4) == 0:
		w.mount = w.there
	}
	slot, level, kind := rand.N(slots), rand.N(levels), rand.N(20)
	if mostlyNames {
		kind /= 2
	}
	switch {
	case *hot:
		w.edit(0)
	case kind < 1:
		w.replaceDir(level)
	case kind < 3:
		w.moveDirAndBack(level)
	case kind < 5:
		w.changeRightsAndBack(level)
	case kind < 6:
		w.remakeLeaf()
	case kind < 8 || w.now.files[slot].ino == absent:
		w.create(slot)
	case kind < 9:
		w.remove(slot)
	default:
		w.edit(slot)
	}
}

// replaceDir leaves the old directory as it is, since a reader's walk may be inside.
func (w *writer) replaceDir(level int) {
	path := w.spare(level)
	w.build(path, level)
	w.step("an exchange of directories", func() error {
		return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, w.mount+w.dir(level), unix.RENAME_EXCHANGE)
	})
}

func (w *writer) moveDirAndBack(level int) {
	before, path, away := w.now, w.mount+w.dir(level), w.spare(level)
	clear(w.now.dirs[level:])
	clear(w.now.files[:])
	w.step("a move away", func() error { return unix.Rename(path, away) })
	w.linger()
	w.now = before
	w.step("a move back", func() error { return unix.Rename(away, path) })
}

func (w *writer) changeRightsAndBack(level int) {
	w.setRights(level, []rights{public, ofGroup, ofStrangers, private}[rand.N(4)])
	w.linger()
	w.setRights(level, w.usual)
}

func (w *writer) setRights(level int, to rights) {
	path, dir := w.mount+w.dir(level), &w.now.dirs[level]
	dir.gid = to.gid
	w.step("a chown", func() error { return unix.Chown(path, 0, to.gid) })
	dir.mode = to.mode
	w.step("a chmod", func() error { return unix.Chmod(path, to.mode) })
}

func (w *writer) remakeLeaf() {
	for slot, f := range w.now.files {
		if f.ino != absent {
			w.remove(slot)
		}
	}
	path, dir := w.mount+w.dir(leaf), &w.now.dirs[leaf]
	*dir = directory{}
	w.step("an rmdir", func() error { return unix.Rmdir(path) })
	*dir = directory{unknown, private}
	w.step("a mkdir", func() error {
		err := unix.Mkdir(path, private.mode)
		dir.ino = w.inode(path)
		return err
	})
	w.setRights(leaf, w.usual)
	w.create(0)
}

func (w *writer) create(slot int) {
	path, f := w.mount+w.file(slot), &w.now.files[slot]
	if f.ino != absent || rand.N(2) == 0 {
		*f = w.newFile(path + ".new")
		w.step("a rename", func() error { return unix.Rename(path+".new", path) })
		return
	}
	f.ino = unknown
	empty := w.now
	f.data = contents{}.plus(longest)
	w.step("a create", func() error {
		err := write(path, os.O_WRONLY|os.O_CREATE, f.data.bytes())
		f.ino = w.inode(path)
		return err
	}, empty)
}

func (w *writer) remove(slot int) {
	w.now.files[slot] = file{}
	w.step("an unlink", func() error { return unix.Unlink(w.mount + w.file(slot)) })
}

func (w *writer) edit(slot int) {
	path, f := w.mount+w.file(slot), &w.now.files[slot]
	old, fresh, access := f.data, contents{}.plus(longest), []int{os.O_WRONLY, os.O_RDWR}[rand.N(2)]
	switch kind := rand.N(4); {
	case kind == 0:
		f.data = nil
		empty := w.now
		f.data = fresh
		w.step("an overwrite", func() error { return write(path, access|os.O_TRUNC, fresh.bytes()) }, empty)
	case kind == 1:
		f.data = fresh.over(old)
		w.step("a write in place", func() error { return write(path, access, fresh.bytes()) })
	case kind == 2 && old.size() < longest:
		f.data = old.plus(5000)
		w.step("an append", func() error { return write(path, access|os.O_APPEND, f.data.bytes()[old.size():]) })
	default:
		f.data = old.cut(randomSize(old.size()))
		w.step("a truncation", func() error { return unix.Truncate(path, int64(f.data.size())) })
	}
}

// linger leaves a state that is about to be undone for readers to see, until after the fault if there is one.
func (w *writer) linger() {
	w.calm.RLock()
	defer w.calm.RUnlock()
	time.Sleep(rand.N(60 * time.Millisecond))
}

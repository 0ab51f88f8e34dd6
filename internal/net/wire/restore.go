package wire

import "cmp"

// Inode returns the one in the trash that a change is of.
func (c *TrashChange) Inode() uint64 { return cmp.Or(c.GetRestore().GetIno(), c.GetIno()) }

// PutsBack returns the file and the version of it that a request is to put back, if it is of such a kind.
func (r *Request) PutsBack() (ino uint64, version int64, ok bool) {
	if change := r.GetVersionChange(); change != nil {
		return change.File.GetIno(), change.Version, true
	}
	change := r.GetTrashChange()
	version = change.GetRestore().GetVersion()
	return change.Inode(), version, version != 0
}

// RestoreAs returns the change that carries out a restore.
func RestoreAs(dir *Ref, name string, restore *TrashChange_Restore) *TrashChange {
	return &TrashChange{Dir: dir, Name: []byte(name), Restore: restore}
}

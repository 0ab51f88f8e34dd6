package wire

// Identity returns a number that tells a file from all others. It is the inode's own number, except in a snapshot.
//
// A file has the same inode there as in the present. But cp, diff, tar and du take two files with one number for
// the same file: they would refuse to copy one over the other, or skip one of them. So the number of a file in a
// snapshot has the top bit, which no inode's has, and depends on the snapshot. Its low half is a permutation of
// that of ShownIno, which keeps the files of one snapshot as far apart as they were. Like ShownIno, it must not change.
func (a *Attr) Identity() uint64 {
	if a.GetSnapshot() == 0 {
		return a.GetIno()
	}
	shown, salt := ShownIno(a.Ino), stir(a.Snapshot)
	return 1<<63 | stir(shown^salt)>>32<<32 | uint64(uint32(shown*(golden>>32|1)+salt))
}

// ShownIdentity is Identity, as st_ino.
func (a *Attr) ShownIdentity() uint64 {
	if a.GetSnapshot() == 0 {
		return ShownIno(a.GetIno())
	}
	return a.Identity()
}

func stir(x uint64) uint64 {
	for range 3 {
		x *= golden
		x ^= x >> 29
	}
	return x
}

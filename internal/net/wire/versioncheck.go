package wire

// VersionCheck asks whether a version could be put back. A server that does not know
// OnlyCheck would carry it out, so the version is sent negated, and that server finds none.
func VersionCheck(file *Ref, version int64) *VersionChange {
	return &VersionChange{File: file, Version: -version, OnlyCheck: true}
}

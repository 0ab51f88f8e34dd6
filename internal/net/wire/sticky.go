package wire

import "syscall"

// ProtectsAgainstPlanting reports whether one of Linux's fs.protected_* settings, at a level of
// 0, 1 or 2, covers a directory with the given mode.
func ProtectsAgainstPlanting(mode, level uint32) bool {
	return mode&syscall.S_ISVTX != 0 && (level >= 1 && mode&0o002 != 0 || level >= 2 && mode&0o020 != 0)
}

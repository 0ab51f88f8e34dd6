//go:build !linux || race

// The race detector learns from the ordinary calls that a write comes before its read.

package nonblock

import "syscall"

// Read is read(2). It returns no count below zero.
func Read(fd uintptr, p []byte) (int, error) { return call(syscall.Read, fd, p) }

// Write is write(2), likewise.
func Write(fd uintptr, p []byte) (int, error) { return call(syscall.Write, fd, p) }

func call(transfer func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := transfer(int(fd), p); err != syscall.EINTR {
			return max(n, 0), err
		}
	}
}

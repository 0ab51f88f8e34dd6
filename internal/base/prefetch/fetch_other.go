//go:build !amd64

package prefetch

func fetchEach(*uintptr, int) {}

func fetchRun(_, _ uintptr) {}

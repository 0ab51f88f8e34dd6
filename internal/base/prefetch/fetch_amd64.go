package prefetch

//go:noescape
func fetchEach(lines *uintptr, count int)

func fetchRun(from, size uintptr)

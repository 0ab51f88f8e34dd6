package config

import (
	"testing"
	"testing/fstest"
)

func TestMemoryHeedsControlGroups(t *testing.T) {
	const groups = "sys/fs/cgroup/"
	for name, test := range map[string]struct {
		files            map[string]string
		total, available int64
	}{
		"none":     {nil, 100 << 10, 60 << 10},
		"no limit": {map[string]string{"proc/self/cgroup": "0::/a\n", groups + "a/memory.max": "max\n"}, 100 << 10, 60 << 10},
		"a slice's": {map[string]string{
			"proc/self/cgroup": "0::/a/b\n", groups + "a/memory.max": "5000\n", groups + "a/memory.current": "4000\n", groups + "a/memory.stat": "anon 9\ninactive_file 500\n",
		}, 5000, 1500},
		"a container's, of version 1": {map[string]string{
			"proc/self/cgroup": "4:memory:/docker/x\n", groups + "memory/memory.limit_in_bytes": "5000\n", groups + "memory/memory.usage_in_bytes": "3000\n",
		}, 5000, 2000},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 100 kB\nMemFree: 1 kB\nMemAvailable: 60 kB\n")}}
		for path, text := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if total, available := memoryIn(root); total != test.total || available != test.available {
			t.Errorf("%s: %d of %d", name, available, total)
		}
	}
}

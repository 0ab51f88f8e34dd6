package posix

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// inodeNumbers returns the number of each path below a directory, and checks that readdir agrees with stat.
func inodeNumbers(t *testing.T, top, dir string) map[string]uint64 {
	file, err := os.Open(filepath.Join(top, dir))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	records := make([]byte, 1<<16)
	length, err := unix.Getdents(int(file.Fd()), records)
	if err != nil {
		t.Fatal(err)
	}
	numbers := map[string]uint64{}
	for records = records[:length]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[16:]):] {
		name := unix.ByteSliceToString(records[19:])
		var stat unix.Stat_t
		path := filepath.Join(dir, name)
		if err := unix.Lstat(filepath.Join(top, path), &stat); err != nil || stat.Ino != binary.NativeEndian.Uint64(records) {
			t.Errorf("%s is listed as %d, and stat gives %d, %v", path, binary.NativeEndian.Uint64(records), stat.Ino, err)
		}
		if numbers[path] = stat.Ino; stat.Mode&unix.S_IFMT == unix.S_IFDIR && name != "." && name != ".." {
			maps.Copy(numbers, inodeNumbers(t, top, path))
		}
	}
	return numbers
}

// Each command is a session, and so numbers its files from a range of its own.
func TestInodeNumbersAreTheSameEverywhereAndSurviveNarrowing(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms")
	g.Run("mkdir", "-p", "/p/d/runs")
	g.Run("trash", "on", "/p")
	source := filepath.Join(t.TempDir(), "f")
	for i := range 6 {
		shell(t, `echo $1 > $2`, fmt.Sprint(i), source)
		g.Run("cp", source, fmt.Sprint("twinfs:/p/d/runs/", i%3))
	}
	all := func(top string) map[string]uint64 {
		numbers := inodeNumbers(t, top, "runs")
		maps.Copy(numbers, inodeNumbers(t, top, "runs/.twinfs-versions"))
		return numbers
	}
	numbers, narrowed := all(g.Mount(gridtest.North)+"/p/d"), map[string]uint64{}
	seen := map[uint32]string{}
	for path, number := range numbers {
		if other, taken := seen[uint32(number)]; taken {
			t.Errorf("%s and %s have the same low 32 bits", path, other)
		}
		seen[uint32(number)], narrowed[path] = path, uint64(uint32(number))
	}
	if len(numbers) != 9 { // three directories, three files and their versions
		t.Errorf("the files are %v", numbers)
	}
	if got := all(g.AddMount(gridtest.South, "--subdir=/p/d")); !maps.Equal(got, numbers) {
		t.Errorf("another mount shows %v, and not %v", got, numbers)
	}
	if got := all(g.AddMount(gridtest.South, "--ino32") + "/p/d"); !maps.Equal(got, narrowed) {
		t.Errorf("with --ino32 it shows %v, and not %v", got, narrowed)
	}
	var described struct{ Inode uint64 }
	if err := json.Unmarshal([]byte(g.Run("stat", "--json", "/p/d/runs/1")), &described); err != nil || described.Inode != numbers["runs/1"] {
		t.Errorf("twinfs stat shows %d, and not %d: %v", described.Inode, numbers["runs/1"], err)
	}
	if found := g.Run("find", "/p", "-inum", fmt.Sprint(numbers["runs/1"])); strings.TrimSpace(found) != "/p/d/runs/1" {
		t.Errorf("twinfs find -inum found %q", found)
	}
	g.Run("rm", "/p/d/runs/1")
	if listed := g.Run("trash", "list", "/p"); !strings.Contains(listed, fmt.Sprint(" ", numbers["runs/1"], " ")) {
		t.Errorf("the trash lacks %d:\n%s", numbers["runs/1"], listed)
	}
	g.Run("trash", "restore", "/p/d/runs/1", "--inode", fmt.Sprint(numbers["runs/1"]))
}

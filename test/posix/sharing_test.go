package posix

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Programs on different mounts use the same names and files at once.
var sharingTests = []twinTest{
	{"O_EXCL has one winner", exclusiveCreateHasOneWinner},
	{"appends are neither lost nor torn", appendsAreNeitherLostNorTorn},
	{"pwritev2 says whether a write appends", writeFlagsAreObeyed},
	{"mappings of one page keep all their bytes", mappingsOfOnePageSurvive},
	{"disjoint writers all survive", disjointWritersSurvive},
	{"an open file outlives its name", openFileOutlivesItsName},
	{"holes are seen from the other mount", holesAreShared},
}

func exclusiveCreateHasOneWinner(t *testing.T, dir twins) {
	for round := range 10 {
		var winners atomic.Int32
		var racers errgroup.Group
		for _, path := range slices.Repeat(dir.join(fmt.Sprint(round)).both(), 3) {
			racers.Go(func() error {
				f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if errors.Is(err, fs.ErrExist) {
					return nil
				} else if err != nil {
					return err
				}
				winners.Add(1)
				return f.Close()
			})
		}
		must(t, racers.Wait())
		if winners.Load() != 1 {
			t.Fatalf("%d creates succeeded", winners.Load())
		}
	}
}

func appendsAreNeitherLostNorTorn(t *testing.T, dir twins) {
	const records = 30
	record := func(writer, i int) string {
		return fmt.Sprintf("%d %d %s\n", writer, i, strings.Repeat("x", i*i*11)) // up to three pages
	}
	paths := slices.Repeat(dir.join("log").both(), 2)
	var writers errgroup.Group
	for writer, path := range paths {
		writers.Go(func() error {
			f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			for i := 0; i < records && err == nil; i++ {
				if _, err = f.WriteString(record(writer, i)); err == nil && i%4 == writer {
					err = f.Sync()
				}
			}
			return errors.Join(err, f.Close())
		})
	}
	must(t, writers.Wait())

	log, err := os.ReadFile(paths[0])
	must(t, err)
	wantContents(t, paths[1], string(log))
	next := make([]int, len(paths))
	for line := range strings.Lines(string(log)) {
		writer := int(line[0] - '0')
		if writer >= len(next) || line != record(writer, next[writer]) {
			t.Fatalf("after %v records came %.20q, of %d bytes", next, line, len(line))
		}
		next[writer]++
	}
	if slices.Min(next) != records {
		t.Fatalf("found %v records", next)
	}
}

func disjointWritersSurvive(t *testing.T, dir twins) {
	const stripe, stripes = 1000, 40 // so that writers share pages
	file := dir.join("file")
	files := []*os.File{open(t, file.here, os.O_RDWR|os.O_CREATE), open(t, file.there, os.O_RDWR|os.O_CREATE)}
	var want strings.Builder
	for i := range stripes {
		text := strings.Repeat(string(rune('A'+i)), stripe)
		want.WriteString(text)
		_, err := files[i%2].WriteAt([]byte(text), int64(i*stripe))
		must(t, err)
	}
	var closers errgroup.Group
	for _, f := range files {
		closers.Go(f.Close)
	}
	must(t, closers.Wait())
	for _, path := range file.both() {
		wantContents(t, path, want.String())
	}
}

func openFileOutlivesItsName(t *testing.T, dir twins) {
	file, other := dir.join("file"), dir.join("other")
	for _, takeName := range []func() error{
		func() error { return os.Remove(file.there) },
		func() error { return os.Rename(other.there, file.there) },
	} {
		save(t, file.there, "old")
		save(t, other.there, "new")
		f := open(t, file.here, os.O_RDWR|os.O_APPEND)
		must(t, takeName())
		write(t, f, " and more")
		must(t, f.Sync())
		got, err := io.ReadAll(io.NewSectionReader(f, 0, 100))
		var stat unix.Stat_t
		must(t, errors.Join(err, unix.Fstat(int(f.Fd()), &stat), f.Close()))
		if string(got) != "old and more" || stat.Nlink != 0 {
			t.Fatalf("read %q from a file with %d names", got, stat.Nlink)
		}
	}
	wantContents(t, file.here, "new")
}

func holesAreShared(t *testing.T, dir twins) {
	const block = 4096
	file := dir.join("file")
	f := open(t, file.there, os.O_RDWR|os.O_CREATE)
	write(t, f, strings.Repeat("x", 3*block))
	must(t, unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, block, block))
	must(t, unix.Fallocate(int(f.Fd()), 0, 0, 1<<40))
	must(t, f.Close())

	f = open(t, file.here, os.O_RDONLY)
	for _, c := range []struct {
		whence   int
		from, to int64
	}{{unix.SEEK_HOLE, 0, block}, {unix.SEEK_DATA, block, 2 * block}, {unix.SEEK_HOLE, 2 * block, 3 * block}, {io.SeekEnd, 0, 1 << 40}} {
		if got, err := f.Seek(c.from, c.whence); got != c.to {
			t.Errorf("seek %d from %d reached %d, %v; want %d", c.whence, c.from, got, err, c.to)
		}
	}
	_, err := f.Seek(3*block, unix.SEEK_DATA)
	wantError(t, err, unix.ENXIO)
}

func listingIsExactUnderChange(t *testing.T, dir twins) {
	const count = 1200 // more than a server's page
	name := func(i int) string { return fmt.Sprintf("%04d", i) }
	var makers errgroup.Group
	makers.SetLimit(64)
	for i := range count {
		makers.Go(func() error { return os.WriteFile(dir.join(name(i)).there, nil, 0o644) })
	}
	must(t, makers.Wait())

	listing := open(t, dir.here, os.O_RDONLY)
	seen := map[string]int{}
	for {
		names, err := listing.Readdirnames(100)
		if err == io.EOF {
			break
		}
		must(t, err)
		for _, name := range names {
			seen[name]++
		}
		must(t, os.Remove(dir.join(names[0]).there))
	}
	for i := range count {
		if seen[name(i)] != 1 {
			t.Fatalf("%s was listed %d times", name(i), seen[name(i)])
		}
	}
	_, err := listing.Seek(0, io.SeekStart)
	must(t, err)
	if names, err := listing.Readdirnames(0); len(names) != count-count/100 {
		t.Fatalf("after a rewind there are %d names, %v", len(names), err)
	}
}

func writeFlagsAreObeyed(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.here, "....")
	here, there := open(t, file.here, os.O_RDWR), open(t, file.there, os.O_RDWR)
	log := open(t, file.here, os.O_WRONLY|os.O_APPEND)
	for _, w := range []struct {
		f     *os.File
		text  string
		flags int
	}{{here, "AAAA", unix.RWF_APPEND}, {there, "BBBB", unix.RWF_APPEND}, {log, "HEAD", unix.RWF_NOAPPEND}} {
		_, err := unix.Pwritev2(int(w.f.Fd()), [][]byte{[]byte(w.text)}, 0, w.flags)
		if err == unix.EOPNOTSUPP { // before Linux 6.9
			_, err = here.WriteAt([]byte(w.text), 0)
		}
		must(t, err)
	}
	must(t, errors.Join(here.Close(), log.Close(), there.Close()))
	wantContents(t, file.here, "HEADAAAABBBB")
}

// The mounts store alternate bytes, as ranks do that each have a column of an array.
func mappingsOfOnePageSurvive(t *testing.T, dir twins) {
	const size = 300_000
	file := dir.join("file")
	save(t, file.here, strings.Repeat(".", size))
	here, there := open(t, file.here, os.O_RDWR), open(t, file.there, os.O_RDWR)
	for _, text := range []string{"ab", "cd"} {
		var syncs errgroup.Group
		for i, f := range []*os.File{here, there} {
			mapped := mapFile(t, f, size, unix.PROT_READ|unix.PROT_WRITE)
			syncs.Go(func() error {
				for at := i; at < size; at += 2 {
					mapped[at] = text[i]
				}
				return unix.Msync(mapped, unix.MS_SYNC)
			})
		}
		must(t, syncs.Wait())
		wantContents(t, file.there, strings.Repeat(text, size/2))
	}
}

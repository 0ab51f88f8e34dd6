package posix

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// An open sees the last close, whatever its own mount has just seen.
var cacheTests = []twinTest{
	{"an absent name appears", absentNameAppears},
	{"a name appears in a directory that this mount made", nameAppearsInOwnDirectory},
	{"a name follows a rename", nameFollowsRename},
	{"a path follows an exchange of directories", pathFollowsExchange},
	{"a moved directory is found while its old parent is busy", movedDirectoryIsFound},
	{"a stat in a scan sees a close that it has waited for", scanSeesClose},
	{"size and pages follow a close", sizeAndPagesFollowClose},
	{"reads in flight bring no old pages back", readsInFlightBringNothingBack},
	{"a mapping follows the next open", mappingFollowsNextOpen},
	{"fsync, fstat and a lock each bring a reader up to date", readerCatchesUp},
	{"fstat does so while the reader's mount is saving", readerCatchesUpDuringSaves},
	{"O_DIRECT goes to the servers", directReadsAreCurrent},
	{"a reader keeps a file that is replaced by a rename", publishedFileStaysWhole},
	{"a listing hides nothing from an open", listingHidesNothingFromOpen},
	{"a reader at the end follows a synced file", readerFollowsSyncedFile},
	{"kept pages follow a close", keptPagesFollowClose},
	{"a reader of kept pages is brought up to date", keptPagesCatchUp},
	{"a reader of kept pages does not wait for the kernel to drop them", keptPagesCatchUpBesideOpens},
	{"a reader of kept pages sees its own mount's writes", keptPagesFollowWrites},
	{"a reader of kept pages follows a growing file", keptPagesFollowGrowth},
	{"state attributes are shown but not listed", stateAttributes},
}

func absentNameAppears(t *testing.T, dir twins) {
	file := dir.join("file")
	for range 5 {
		_, err := os.Open(file.here)
		wantError(t, err, fs.ErrNotExist)
		save(t, file.there, "now")
		wantContents(t, file.here, "now")
		must(t, os.Remove(file.there))
	}
}

// The maker answers for such a directory's names by itself, until another gives one.
func nameAppearsInOwnDirectory(t *testing.T, dir twins) {
	for how, give := range map[string]func(from, to string) error{
		"create": func(_, to string) error { return os.WriteFile(to, []byte("now"), 0o644) },
		"link":   os.Link,
		"rename": os.Rename,
	} {
		for _, who := range []string{"here", "there"} {
			own, source := dir.join(how+who), dir.join(how+who+"/source")
			must(t, os.Mkdir(own.here, 0o755))
			save(t, source.here, "now")
			file := own.join("file")
			for range 2 {
				_, err := os.Open(file.here)
				wantError(t, err, fs.ErrNotExist)
			}
			if who == "here" {
				must(t, give(source.here, file.here))
			} else {
				must(t, give(source.there, file.there))
			}
			wantContents(t, file.here, "now")
		}
	}
}

func nameFollowsRename(t *testing.T, dir twins) {
	for round := range 5 {
		text := fmt.Sprint("round ", round)
		must(t, os.Mkdir(dir.join("next").there, 0o755))
		save(t, dir.join("next/file").there, text)
		if round > 0 {
			must(t, os.Rename(dir.join("current").there, dir.join(text).there))
		}
		must(t, os.Rename(dir.join("next").there, dir.join("current").there))
		wantContents(t, dir.join("current/file").here, text)
	}
}

// The readers keep leases on both directories, and keep renewing them.
func pathFollowsExchange(t *testing.T, dir twins) {
	for _, name := range []string{"a", "b"} {
		must(t, os.Mkdir(dir.join(name).there, 0o755))
		save(t, dir.join(name+"/file").there, name)
	}
	ctx, stop := context.WithCancel(t.Context())
	var readers errgroup.Group
	for range 4 {
		readers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				_, err = os.Stat(dir.join("a/file").here)
			}
			return err
		})
	}
	defer stop()
	for round := range 20 {
		must(t, unix.Renameat2(unix.AT_FDCWD, dir.join("a").there, unix.AT_FDCWD, dir.join("b").there, unix.RENAME_EXCHANGE))
		wantContents(t, dir.join("a/file").here, "ba"[round%2:][:1])
	}
	stop()
	must(t, readers.Wait())
}

// The kernel will not move a directory in its cache while a rename has its lock.
func movedDirectoryIsFound(t *testing.T, dir twins) {
	for _, name := range []string{"0", "1", "2", "3", "0/moving", "2/busy"} {
		must(t, os.Mkdir(dir.join(name).there, 0o755))
	}
	save(t, dir.join("0/moving/file").there, "contents")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var renames errgroup.Group
	renames.Go(func() (err error) {
		for from, to := "2/busy", "3/busy"; ctx.Err() == nil && err == nil; from, to = to, from {
			err = os.Rename(dir.join(from).here, dir.join(to).here)
		}
		return err
	})
	for round := range 10 {
		from, to := dir.join(fmt.Sprint(round%2, "/moving")), dir.join(fmt.Sprint(1-round%2, "/moving"))
		open(t, from.here, os.O_RDONLY) // the kernel keeps it where it was
		must(t, os.Rename(from.there, to.there))
		wantContents(t, to.join("file").here, "contents")
	}
	stop()
	must(t, renames.Wait())
}

func scanSeesClose(t *testing.T, dir twins) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	files := make([]*os.File, 40)
	for i := range files {
		files[i] = open(t, dir.join(fmt.Sprintf("%02d", i)).there, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		write(t, files[i], "new")
	}
	entries, err := os.ReadDir(dir.here)
	must(t, err)
	for i, f := range files {
		must(t, f.Close())
		info, err := entries[i].Info()
		if must(t, err); info.Size() != 3 {
			t.Fatalf("%s has %d bytes after its close", info.Name(), info.Size())
		}
	}
}

// The newer generation that fstat sees then could be the mount's own, but need not be.
func readerCatchesUpDuringSaves(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, filled('0', 20))
	here, there := open(t, file.here, os.O_RDWR), open(t, file.there, os.O_WRONLY)
	ctx, stop := context.WithCancel(t.Context())
	var saver errgroup.Group
	saver.Go(func() (err error) {
		for ctx.Err() == nil && err == nil {
			_, err = here.WriteAt([]byte("h"), 19)
			err = errors.Join(err, here.Sync())
		}
		return err
	})
	defer func() {
		stop()
		must(t, saver.Wait())
	}()
	for round := range 200 {
		text := filled('a'+byte(round%26), 10)
		_, err := there.WriteAt([]byte(text), 0)
		must(t, errors.Join(err, there.Sync()))
		_, err = here.Stat()
		must(t, err)
		wantRead(t, here, "fstat", text)
	}
}

// Each of these must show a reader what the other mount saved after the reader's open,
// through read and through a mapping, whether the size has changed or not.
func readerCatchesUp(t *testing.T, dir twins) {
	for name, act := range map[string]func(*os.File) error{
		"fsync": (*os.File).Sync,
		"fstat": func(f *os.File) error { _, err := f.Stat(); return err },
		"lock":  func(f *os.File) error { return errors.Join(flock(f, unix.LOCK_SH), flock(f, unix.LOCK_UN)) },
	} {
		file := dir.join(name)
		save(t, file.there, "0000")
		reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_SYNC)
		mapped := mapFile(t, reader, 4, unix.PROT_READ)
		for _, text := range []string{"1111", "2222", "33333333", "44444444"} {
			_, err := writer.WriteAt([]byte(text), 0)
			must(t, err)
			must(t, act(reader))
			shown, got := string(mapped), make([]byte, 16)
			if n, _ := reader.ReadAt(got, 0); string(got[:n]) != text || shown != text[:4] {
				t.Fatalf("after %s, %q was read as %q and mapped as %q", name, text, got[:n], shown)
			}
		}
	}
}

func directReadsAreCurrent(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, "old")
	reader, writer := open(t, file.here, os.O_RDONLY|unix.O_DIRECT), open(t, file.there, os.O_WRONLY|unix.O_DIRECT)
	write(t, writer, "new")
	if got, err := io.ReadAll(reader); string(got) != "new" {
		t.Fatalf("read %q, %v", got, err)
	}
}

func publishedFileStaysWhole(t *testing.T, dir twins) {
	file, next := dir.join("file"), dir.join("next")
	save(t, file.there, "the first generation")
	reader := open(t, file.here, os.O_RDONLY)
	var got []byte
	for round := range 5 {
		newest := fmt.Sprint("another, which is longer ", strings.Repeat("!", round))
		save(t, next.there, newest)
		must(t, os.Rename(next.there, file.there))
		wantContents(t, file.here, newest)
		_, err := reader.Stat()
		must(t, err)
		var part [5]byte
		n, _ := reader.Read(part[:])
		got = append(got, part[:n]...)
	}
	if string(got) != "the first generation" {
		t.Errorf("read %q", got)
	}
}

func sizeAndPagesFollowClose(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, "")
	open(t, file.here, os.O_RDONLY) // keeps the inode and its view alive
	for i, size := range []int{10_000, 10_000, 100, 0, 300_000, 4096} {
		text := strings.Repeat(string(rune('a'+i)), size)
		save(t, file.there, text)
		// With the same size and time, only the open can tell the kernel of the change.
		must(t, unix.Utimes(file.there, []unix.Timeval{{Sec: 1}, {Sec: 1}}))
		wantContents(t, file.here, text)
		if info, err := os.Stat(file.here); err != nil || info.Size() != int64(size) {
			t.Fatalf("stat gave %v, %v; want %d bytes", info, err, size)
		}
	}
}

func readsInFlightBringNothingBack(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, "first")
	ctx, stop := context.WithCancel(t.Context())
	var readers errgroup.Group
	defer func() {
		stop()
		must(t, readers.Wait())
	}()
	for range 3 {
		f := open(t, file.here, os.O_RDONLY)
		readers.Go(func() error {
			for buffer := make([]byte, 1<<18); ctx.Err() == nil; {
				_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
				if _, err := f.ReadAt(buffer, 0); err != nil && err != io.EOF {
					return err
				}
				if _, err := f.Stat(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for round := range 20 {
		text := strings.Repeat(string(rune('a'+round)), 50_000+round%3*70_000)
		save(t, file.there, text)
		wantContents(t, file.here, text)
	}
}

func mapFile(t *testing.T, f *os.File, size, protection int) []byte {
	t.Helper()
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, protection, unix.MAP_SHARED)
	must(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapped) })
	return mapped
}

func mappingFollowsNextOpen(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, strings.Repeat("a", 20_000))
	mapped := mapFile(t, open(t, file.here, os.O_RDONLY), 20_000, unix.PROT_READ)
	for _, letter := range []byte("abc") {
		want := bytes.Repeat([]byte{letter}, len(mapped))
		save(t, file.there, string(want))
		open(t, file.here, os.O_RDONLY)
		if !bytes.Equal(mapped, want) {
			t.Fatalf("the mapping starts %q, want %c", mapped[:8], letter)
		}
	}
}

func listingHidesNothingFromOpen(t *testing.T, dir twins) {
	runtime.LockOSThread() // the mount fetches ahead for one thread
	defer runtime.UnlockOSThread()
	name := func(i int) twins { return dir.join(fmt.Sprintf("%02d", i)) }
	for i := range 20 {
		save(t, name(i).there, "old")
	}
	_, err := os.ReadDir(dir.here)
	must(t, err)
	save(t, name(99).there, "new contents")

	// Examine the first entries over and over while a later one is replaced.
	replaced := make(chan error, 1)
	go func() { replaced <- os.Rename(name(99).there, name(15).there) }()
	for done := false; !done; done = len(replaced) > 0 {
		for i := range 15 {
			_, err := os.Lstat(name(i).here)
			must(t, err)
		}
	}
	must(t, <-replaced)
	wantContents(t, name(15).here, "new contents")
}

func readerFollowsSyncedFile(t *testing.T, dir twins) {
	log := dir.join("log")
	writer := open(t, log.there, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	must(t, writer.Sync())
	reader := bufio.NewReader(open(t, log.here, os.O_RDONLY))
	for i := range 5 {
		_, err := reader.ReadString('\n')
		wantError(t, err, io.EOF)
		want := fmt.Sprintln("line", i)
		write(t, writer, want)
		must(t, writer.Sync())
		if got, err := reader.ReadString('\n'); got != want {
			t.Fatalf("got %q, %v; want %q", got, err, want)
		}
	}
}

func stateAttributes(t *testing.T, dir twins) {
	file := dir.join("file")
	save(t, file.there, "one")
	first := xattr(t, file.here, "user.twinfs.generation")
	held := open(t, file.here, os.O_RDONLY)
	save(t, file.there, "two")
	if got := fileXattr(t, held, "user.twinfs.generation"); got != first {
		t.Errorf("a descriptor that reads generation %s shows %s", first, got)
	}
	if next := xattr(t, file.here, "user.twinfs.generation"); next == first {
		t.Errorf("the generation stayed at %s", first)
	}
	if sites := xattr(t, file.here, "user.twinfs.sites"); sites != "northgate,southmere" {
		t.Errorf("sites is %q", sites)
	}
	if stale := fileXattr(t, held, "user.twinfs.stale"); stale != "0" {
		t.Errorf("stale is %q", stale)
	}
	if n, err := unix.Listxattr(file.here, nil); n != 0 || err != nil {
		t.Errorf("listed %d bytes, %v", n, err)
	}
}

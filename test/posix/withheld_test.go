package posix

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// These pin what happens where the kernel tells the mount nothing, or a local disk does the same.
// If a newer kernel makes one fail, the mount may be able to do better. See journal/157-what-fuse-withholds.md.
var withheldTests = []twinTest{
	{"a redirection empties the file as it opens it", redirectionEmptiesAsOnALocalDisk},
	{"mappings on two machines share stores through msync", mappingsShareStoresThroughMsync},
}

// It runs in a process of its own, since any fork of this one would close a copy of the descriptor, and so save.
func TestZ3SyncfsSaves(t *testing.T) {
	knownbug.Open(t, "Z3")
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	gridtest.Need(t, "python3")
	file := dir.join("file")
	save(t, file.there, "old")
	seen := shell(t, `exec python3 -c "$1" "$2" "$3"`, `import ctypes, os, sys
fd = os.open(sys.argv[1], os.O_WRONLY); os.write(fd, b"new")
print(ctypes.CDLL(None).syncfs(fd), open(sys.argv[2]).read())`, file.here, file.there)
	must(t, expect(seen, "0 new"))
	wantContents(t, file.there, "new")
}

func redirectionEmptiesAsOnALocalDisk(t *testing.T, dir twins) {
	local := t.TempDir()
	for _, file := range []twins{dir.join("file"), twins{local, local}.join("file")} {
		save(t, file.there, "old")
		open(t, file.here, os.O_WRONLY|os.O_TRUNC)
		wantContents(t, file.there, "")
	}
}

func TestZ4AnAppendByAIOOverwritesNoRecord(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	record, err := unix.Mmap(-1, 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(record)) })
	copy(record, "mine")
	for name, c := range map[string]struct {
		flags   int
		fstat   bool
		refused bool // at the first try
	}{
		"alone":          {0, false, true},
		"after an fstat": {0, true, false},
		"with O_APPEND":  {os.O_APPEND, false, false},
	} {
		file := dir.join(name)
		save(t, file.there, "start")
		mine, theirs := open(t, file.here, os.O_WRONLY|c.flags), open(t, file.there, os.O_WRONLY|os.O_APPEND)
		write(t, theirs, "theirs")
		must(t, theirs.Close())
		if c.fstat {
			_, err := mine.Stat()
			must(t, err)
		}
		if c.refused {
			must(t, expect(tryAIO(t, aioWrite, unix.RWF_APPEND, mine, record, 0), -int64(unix.EIO)))
		}
		submitAIO(t, aioWrite, unix.RWF_APPEND, mine, record, 0)
		must(t, mine.Close())
		wantContents(t, file.there, "starttheirsmine")
	}
}

func mappingsShareStoresThroughMsync(t *testing.T, dir twins) {
	file := dir.join("index")
	save(t, file.there, "0")
	mine := mapFile(t, open(t, file.here, os.O_RDWR), 1, unix.PROT_READ|unix.PROT_WRITE)
	theirs := mapFile(t, open(t, file.there, os.O_RDWR), 1, unix.PROT_READ|unix.PROT_WRITE)
	must(t, expect(theirs[0], '0'))
	mine[0] = '1'
	must(t, errors.Join(unix.Msync(mine, unix.MS_SYNC), unix.Msync(theirs, unix.MS_SYNC)))
	must(t, expect(theirs[0], '1'))
}

func TestZ5ADirectorysLockExcludesOtherMachines(t *testing.T) {
	knownbug.Open(t, "Z5")
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	const how = unix.LOCK_EX | unix.LOCK_NB
	must(t, flock(open(t, dir.here, os.O_RDONLY), how))
	wantError(t, flock(open(t, dir.here, os.O_RDONLY), how), unix.EWOULDBLOCK)
	wantError(t, flock(open(t, dir.there, os.O_RDONLY), how), unix.EWOULDBLOCK)
}

func TestU2TarArchivesWhatAMappingHasStored(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	archived := shell(t, `cd "$2"; exec python3 -c "$1"`, `import mmap, os, subprocess
tar = subprocess.Popen("read go; tar --sparse -cf - array | tar -xOf - | tr -cd x | wc -c", shell=True, stdin=subprocess.PIPE)
fd = os.open("array", os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 65536)
m = mmap.mmap(fd, 65536); m[:] = b"x" * 65536
tar.communicate(b"\n")`, g.Mount(gridtest.North))
	must(t, expect(archived, "65536"))
}

func TestZ9DotDotNeverLeadsToAFormerParent(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir} {
		climbAfterAMove(t, twins{here, g.Mount(gridtest.North)}.fresh(t))
	}
}

func climbAfterAMove(t *testing.T, dir twins) {
	shell(t, `cd "$1"; mkdir -p old/job/run new; ln -s ../../result old/job/run/link; printf precious >old/result`, dir.there)
	finish := startJob(t, `cd "$2/old/job/run"; exec python3 -c "$1"`, `import errno, os
here = os.open(".", os.O_RDONLY)
print(flush=True); input()
for name in "abc": open(name, "w").close(); open("../" + name, "w").close()
for call in (lambda: open("../../result", "w"), lambda: open("link", "w"), lambda: os.rename("a", "../../result"), lambda: os.stat("../../result"),
             lambda: os.unlink("../../result", dir_fd=here), lambda: os.chmod("../..", 0o700), lambda: os.listdir("../.."), lambda: os.chdir("../..")):
    try: call(); print("done")
    except OSError as e: print(errno.errorcode[e.errno])`, dir.here)
	must(t, os.Rename(dir.there+"/old/job", dir.there+"/new/job"))
	must(t, expect(finish()+"\n", strings.Repeat("ESTALE\n", 8)))
	wantContents(t, dir.there+"/old/result", "precious")
}

func TestX3066AnAIOWriteAtAChosenOffsetReplacesAnothersBytes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("data")
	header, err := unix.Mmap(-1, 0, 6, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	t.Cleanup(func() { must(t, unix.Munmap(header)) })
	copy(header, "second")
	save(t, file.there, "")
	mine := open(t, file.here, os.O_WRONLY)
	save(t, file.there, "first.")
	submitAIO(t, aioWrite, 0, mine, header, 0)
	must(t, mine.Close())
	wantContents(t, file.there, "second")
}

func TestX3573NorDoesDotDotAfterALink(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	shell(t, `cd "$1"; mkdir -p old/job/step/sub new; ln -s .. old/job/step/top; printf precious >old/result`, dir.there)
	shell(t, `cd "$1/old/job/step"; mv "$2/old/job" "$2/new"
printf mine >top/../result || printf mine >/proc/self/cwd/../../result || printf mine >sub/../result`, dir.here, dir.there)
	wantContents(t, dir.there+"/old/result", "precious")
	wantContents(t, dir.there+"/new/job/step/result", "mine")
}

func TestX3610NorDoesAnUntracedProgramsDotDot(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.AddMountThatCannotTrace(gridtest.South), g.Mount(gridtest.North)}
	shell(t, `cd "$1"; mkdir -p old/job new; printf precious >old/result`, dir.there)
	shell(t, `cd "$1/old/job"; mv "$2/old/job" "$2/new"; printf mine >../result || true`, dir.here, dir.there)
	wantContents(t, dir.there+"/old/result", "precious")
}

func TestX3613NorDoesDotDotInA64BitProgramsInt80(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	if runtime.GOARCH != "amd64" {
		t.Skip("only x86 has the instruction")
	}
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	shell(t, `cd "$1"; mkdir -p old/job new; printf precious >old/result`, dir.there)
	finish := startJob(t, `cd "$2/old/job"; exec python3 -c "$1"`, `import ctypes, mmap
MAP_32BIT = 0x40
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE | MAP_32BIT, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
path = ctypes.addressof(ctypes.c_char.from_buffer(page))
code = path + page.write(b"../result\0")
# push rbx; mov eax, 8 (creat); mov ebx, path; mov ecx, 0o644; int 0x80; pop rbx; ret
page.write(bytes.fromhex("53 b808000000 bb") + path.to_bytes(4, "little") + bytes.fromhex("b9a4010000 cd80 5b c3"))
print(flush=True); input()
ctypes.CFUNCTYPE(ctypes.c_int)(code)(); print("called")`, dir.here)
	must(t, os.Rename(dir.there+"/old/job", dir.there+"/new/job"))
	must(t, expect(finish(), "called"))
	wantContents(t, dir.there+"/old/result", "precious")
}

// climbBy runs a command in old/job, which it also has as descriptor 9, once another machine has moved that. It must spare old/result.
func climbBy(t *testing.T, dir twins, command string) {
	t.Helper()
	shell(t, `cd "$1"; mkdir -p old/job new; printf precious >old/result; printf mine >old/job/result`, dir.there)
	shell(t, `cd "$1/old/job"; exec 9<.; mv "$2/old/job" "$2/new"; (`+command+`) || true`, dir.here, dir.there)
	if got := shell(t, `cat "$1/old/result"`, dir.there); got != "precious" {
		t.Errorf("after %q, the old parent's file has %q", command, got)
	}
}

func TestX3701NorDoesDotDotByWayOfADescriptor(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir} {
		for _, command := range []string{"cp result ..", "mv result ..", "cd /; echo >/dev/fd/9/../result", "cd /; echo >/proc/self/fd/9/../result"} {
			climbBy(t, twins{here, g.Mount(gridtest.North)}.fresh(t), command)
		}
	}
}

func TestX3701AJobWhoseDirectoryHasGoneElsewhereCanUseFullPaths(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir, g.AddMountThatCannotTrace(gridtest.South)} {
		for _, going := range []string{`mv "$2/job" "$2/new"`, `rm -r "$2/job"`, `rm -r "$1/job"`, `mv "$1/job" "$1/new"; cp f ../..; test -f "$2/new/f"`} {
			dir := twins{here, g.Mount(gridtest.North)}.fresh(t)
			shell(t, `set -e; mkdir -p "$2/job/step" "$2/new"; cd "$1/job/step"; echo >f; `+going+`
mkdir "$1/out"; echo >"$1/out/log"; ls -l "$1"; df "$1"; find "$1"; rm -r "$1/out"; cd "$1/new"`, dir.here, dir.there)
		}
	}
}

func TestX3890NorDoesDotDotInALinksTarget(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir} {
		for _, target := range []string{"top/../result", "top/top/result", "/dev/fd/9/top/result"} {
			climbBy(t, twins{here, g.Mount(gridtest.North)}.fresh(t), "ln -s .. top; mkdir step; cd -P step; ln -s .. top; ln -s "+target+" out; echo >out")
		}
	}
}

func TestX3891DotDotWorksWithinATreeThatHasMoved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir} {
		dir := twins{here, g.Mount(gridtest.North)}.fresh(t)
		must(t, expect(shell(t, `set -e; mkdir -p "$1/old/job/step" "$1/new/deeper"; cd "$1/old/job/step"
printf in >"$1/old/data"; ln -s "$1/old/data" ../input; ln -s ../input a..b; printf out >../out; mv "$2/old/job" "$2/new/deeper"
ln ../out "$1/old/link"; mv ../out "$1/old/out"; cat ../input a..b a..b "$1/old/out"`, dir.here, dir.there), "inininout"))
	}
}

func TestX3913AJobWhoseDirectoryHasMovedCanUseItsOldParentByName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	gridtest.Need(t, "rsync")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for i, here := range []string{g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir} {
		dir := twins{here, g.Mount(gridtest.North)}.join(strconv.Itoa(i))
		shell(t, `set -e; mkdir -p "$1/old/job" "$1/new"; cd "$1/old/job"; exec 9<..; touch a b c; mv "$2/old/job" "$2/new"
cp a "$1/old"; mv b "$1/old"; rsync c "$1/old"; ln -s d "$1/old"
near=$(mktemp -d); trap 'rm -r "$near"' EXIT; ln -s "$1/old" "$near"
/usr/bin/python3 -c "$3" "$near/old"`, dir.here, dir.there, `import ctypes, os, socket, sys
libc, server = ctypes.CDLL(None), socket.socket(socket.AF_UNIX)
server.bind(sys.argv[1] + "/s"); server.listen(); socket.socket(socket.AF_UNIX).connect(sys.argv[1] + "/s")
assert libc.inotify_add_watch(libc.inotify_init(), os.fsencode(sys.argv[1] + "/a"), 2) >= 0
os.fchmod(9, 0o755); os.utime(9); os.listxattr(9); os.fchdir(9)`)
	}
}

func TestX4040ADirectoryThatWasOpenedByNameExcusesNoLaterClimb(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	judged, unjudged := g.Mount(gridtest.South), mountAgain(t, g, "--default-permissions=false").dir
	for _, here := range []string{judged, unjudged} {
		for _, story := range []string{`name("old/job"); move()`, `name("old"); move()`, `move(); name("old/result")`, `move(); name("old/other")`} {
			climbAfterNaming(t, twins{here, g.Mount(gridtest.North)}.fresh(t), story)
		}
	}
	climbAfterNaming(t, twins{judged, g.Mount(gridtest.North)}.fresh(t), `move(); name("old")`)
}

func TestX3700NorDoesNamingTheOldParentAfterTheMove(t *testing.T) {
	knownbug.Open(t, "X3700")
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	climbAfterNaming(t, twins{mountAgain(t, g, "--default-permissions=false").dir, g.Mount(gridtest.North)}.fresh(t), `move(); name("old")`)
}

func climbAfterNaming(t *testing.T, dir twins, story string) {
	t.Helper()
	shell(t, `set -e; mkdir -p "$1/old/job" "$1/old/other" "$1/new"; printf theirs >"$1/old/result"; cd "$1/old/job"
exec /usr/bin/python3 -c "$3" "$1/" "$2/"`, dir.here, dir.there, `import contextlib, os, sys
def name(path): os.close(os.open(sys.argv[1] + path, os.O_PATH))
def move(): os.rename(sys.argv[2] + "old/job", sys.argv[2] + "new/job")
`+story+`
with contextlib.suppress(OSError): os.open("result", os.O_WRONLY | os.O_TRUNC, dir_fd=os.open("..", os.O_PATH))`)
	if got := shell(t, `cat "$1/old/result"`, dir.there); got != "theirs" {
		t.Errorf("after %s, a climb left %q in the old parent", story, got)
	}
}

func TestX3704AJobWhoseDirectoryHasMovedDeeperCanCopyIntoTheMountsTop(t *testing.T) {
	knownbug.Open(t, "X3704")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	shell(t, `mkdir "$1/job" "$1/new"; cd "$1/job"; echo >f; mv "$2/job" "$2/new"; cp f "$1"`, g.Mount(gridtest.South), g.Mount(gridtest.North))
}

func TestX3700NorDoesAHiddenProgramsDotDotIfTheKernelChecksNothing(t *testing.T) {
	knownbug.Open(t, "X3700")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{t.TempDir(), g.Mount(gridtest.North)}
	cmd := g.Command("mount", dir.here, "--site", gridtest.South, "--allow-unseen", "--default-permissions=false")
	cmd.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
	mountBy(t, cmd, dir.here)
	climbBy(t, dir, "echo >../result")
}

package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// uring is Python for running some entries, as (opcode, flags, fd, off, addr, len), and perhaps RWF flags. It calls a function until they have ended, and returns the last result.
const uring = `import ctypes, mmap, os, socket, struct, sys
def run(meanwhile, *entries):
    call, params = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
    ring, n = call(425, 2, params), len(entries)
    queues, slots = mmap.mmap(ring, 4096), mmap.mmap(ring, 128, offset=0x10000000)
    for i, entry in enumerate(entries): struct.pack_into("BBxxiQQ" + "I" * len(entry[5:]), slots, 64 * i, *entry)
    struct.pack_into("II", queues, params[16], 0, 1); struct.pack_into("I", queues, params[11], n)
    assert call(426, ring, n, 0, 0, None, None) == n
    while struct.unpack_from("I", queues, params[21])[0] < n: meanwhile()
    return struct.unpack_from("8xi", queues, params[25] + 16 * (n - 1))[0]
`

func TestD10ACallThatProcShowsGrantsNoRightToASocket(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	start := sharedDirectory(t, "true", "--default-permissions=false")
	service, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	defer unix.Close(service)
	path := within(start, "service")
	must(t, errors.Join(unix.Bind(service, &unix.SockaddrUnix{Name: path}), unix.Chmod(path, 0o600), unix.Listen(service, 100)))
	connected := shell(t, `exec python3 -c "$1" "$2" "$3"`, uring+`os.chdir(sys.argv[1]); os.setgroups([]); os.setgid(int(sys.argv[2])); os.setuid(int(sys.argv[2]))
assert os.stat("service").st_mode == 0o140600
delay, address = (ctypes.c_int64 * 2)(0, 5_000_000), ctypes.create_string_buffer(b"\1\0service", 110)
def connect():
    with socket.socket(socket.AF_UNIX) as client:
        return run(lambda: os.stat("/." * 1000), (11, 8, 0, 0, ctypes.addressof(delay), 1), (16, 0, client.fileno(), 110, ctypes.addressof(address), 0))
print(sum(connect() == 0 for _ in range(50)))`, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), start.Fd()), fmt.Sprint(stranger.Uid))
	must(t, expect(connected, "0"))
}

func TestX3393AnIOUringWriteAtAChosenOffsetReplacesAnothersBytes(t *testing.T) {
	knownbug.Open(t, "X3393")
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("data")
	finish := startJob(t, `exec python3 -c "$1" "$2"`, uring+`fd, header = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), ctypes.create_string_buffer(b"second")
print(flush=True); input(); print(run(os.getpid, (23, 0, fd, 0, ctypes.addressof(header), 6))); os.close(fd)`, file.here)
	save(t, file.there, "first.")
	must(t, expect(finish(), "6"))
	wantContents(t, file.there, "second")
}

func TestX3393ADirectOneLandsWhereItWasMeantTo(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	for flags, want := range map[int]string{0: "second", unix.RWF_APPEND: "first.second"} {
		file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join(want)
		finish := startJob(t, `exec python3 -c "$1" "$2" "$3"`, uring+`fd, record = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_DIRECT), ctypes.create_string_buffer(b"second")
print(flush=True); input(); print(run(os.getpid, (23, 0, fd, 0, ctypes.addressof(record), 6, int(sys.argv[2])))); os.close(fd)`, file.here, fmt.Sprint(flags))
		save(t, file.there, "first.")
		must(t, expect(finish(), "6"))
		wantContents(t, file.there, want)
	}
}

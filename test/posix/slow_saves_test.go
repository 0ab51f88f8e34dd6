package posix

import (
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3893AHandledSignalFailsNoSlowRename(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	files := []string{g.Mount(gridtest.North) + "/a", g.AddMount(gridtest.North, "--default-permissions=false") + "/b"}
	g.Run("lab", "pause", "southmere-store1", "southmere-store2")
	var jobs []func() string
	for _, file := range files {
		must(t, os.Mkdir(file, 0o755))
		jobs = append(jobs, startJob(t, `exec python3 -c "$1" "$2"`, `import os, signal, sys, threading
signal.signal(signal.SIGTERM, lambda *_: None)
def warn(): signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM); print(flush=True)
os.write(os.open(sys.argv[1] + "/new", os.O_WRONLY | os.O_CREAT), b"x" * 300000)
threading.Timer(8, warn).start()
os.rename(sys.argv[1] + "/new", sys.argv[1] + "/done")`, file))
	}
	time.Sleep(2 * time.Second)
	g.Run("lab", "resume", "southmere-store1", "southmere-store2")
	for i, finish := range jobs {
		finish()
		wantContents(t, files[i]+"/done", filled('x', 300000))
	}
}

// The save waits for half a minute, until the site is dropped.
func TestX3851AStatDoesNotWaitWithAnUploadToDeadStores(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	log := g.Mount(gridtest.North) + "/log"
	save(t, log, "start")
	before := xattr(t, log, "user.twinfs.generation")
	g.Run("lab", "kill", "southmere-store1", "southmere-store2")
	finish := startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); os.write(fd, b"x" * 300000)
print(flush=True); os.close(fd); print("saved")`, log)
	time.Sleep(time.Second)
	info, err := os.Stat(log)
	must(t, err)
	must(t, expect(info.Size(), 300005))
	if xattr(t, log, "user.twinfs.generation") != before {
		t.Error("the stat has waited for the save")
	}
	g.Run("lab", "start", "southmere-store1", "southmere-store2")
	must(t, expect(finish(), "saved"))
}

package posix

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// takeTurns has a process for each path. They insert in turns, and then the first leaves and the second goes on.
// It prints how many commits are lost, how many the second made alone, and whether the database is sound.
const takeTurns = `
import multiprocessing, sqlite3, sys

def job(path, pipe):
    db = sqlite3.connect(path, isolation_level=None, timeout=0.1)
    while pipe.recv():
        try:
            db.execute("pragma synchronous=normal")
            db.execute("pragma wal_autocheckpoint=5")
            db.execute("insert into results values (randomblob(3000))")
            pipe.send(1)
        except sqlite3.OperationalError:
            pipe.send(0)
    db.close()
    pipe.send(0)

db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.execute("pragma journal_mode=wal")
db.execute("create table results(value)")
db.close()
pipes = []
for path in sys.argv[1:]:
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=job, args=(path, theirs), daemon=True).start()
    theirs.close()
    pipes.append(ours)

def turn(who, inserts=True):
    pipes[who].send(inserts)
    return pipes[who].recv()

together = sum(turn(who) for who in [0, 0, 0, 1] + [0] * 10) + turn(0, False)
alone = turn(1) + turn(1) + turn(1, False)
db = sqlite3.connect(sys.argv[1])
print(together + alone - db.execute("select count(*) from results").fetchone()[0], alone, *db.execute("pragma integrity_check").fetchone())
`

func TestZ2SQLiteInWALModeLosesNoCommitBetweenMachines(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	if got := shell(t, `python3 -c "$1" "$2/db" "$3/db"`, takeTurns, g.Mount(gridtest.North), g.Mount(gridtest.South)); got != "0 2 ok" {
		t.Errorf("lost commits, those of the second machine once it was alone, and the check: %s", got)
	}
}

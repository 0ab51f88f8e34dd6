package posix

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Real programs work through one mount, $1, and are checked through the other, $2.
var programTests = []twinTest{
	{"git", program(`
		export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
		export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@b GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@b
		git -C "$3" init -q; git -C "$3" add .; git -C "$3" commit -qm first
		git clone -q "file://$3" "$1/repo"
		cd "$1/repo"
		for i in 1 2 3; do echo $i >>src/1.c; git commit -qam "change $i"; done
		git gc -q --aggressive --prune=now
		cd "$2/repo"
		git fsck --full --strict
		test "$(git rev-list --count HEAD)" = 4
		test -z "$(git status --porcelain)"`, "git")},
	{"rsync", program(`
		rsync -aH "$3/" "$1/tree"
		echo more >>"$3/large"; rm "$3/src/2.c"
		rsync -aH --delete --inplace --no-whole-file "$3/" "$1/tree"
		changes=$(rsync -aHcni --delete "$3/" "$2/tree")
		echo "$changes"; test -z "$changes"`, "rsync")},
	{"tar", program(`
		tar -C "$3" --format=posix --sparse -cf "$1/tree.tar" .
		mkdir "$1/tree"; tar -C "$1/tree" -xpf "$2/tree.tar"
		tar -C "$2/tree" --compare -f "$2/tree.tar"
		diff -r "$3" "$2/tree"`, "tar")},
	{"a parallel build", program(`
		cp -a "$3/src" "$1"
		make -s -j8 -C "$1/src"
		test "$("$2/src/sum")" = 820
		make -q -C "$2/src"
		echo 'int f1(void) { return 181; }' >"$2/src/1.c"
		make -s -j8 -C "$1/src"
		test "$("$2/src/sum")" = 1000`, "make", "cc")},
	{"fio", program(`
		cd "$3"
		job='--name=job --size=8m --numjobs=2 --rw=randwrite --bsrange=4k-64k --verify=crc32c --verify_fatal=1 --minimal'
		for engine in psync mmap libaio; do
			mkdir "$1/$engine"
			fio $job --ioengine=$engine --directory="$1/$engine" --fsync=64 --end_fsync=1
			fio $job --ioengine=$engine --directory="$2/$engine" --verify_only
		done`, "fio")},
	{"tail -f", program(`
		echo first >"$1/log"
		mkfifo "$3/lines"
		tail -s 0.05 -f "$2/log" >"$3/lines" &
		trap "kill $!" EXIT
		exec 3<"$3/lines" 4>>"$1/log"
		read -r line <&3
		for i in 1 2 3; do echo $i >&4; sync "$1/log"; read -r line <&3; test "$line" = $i; done`, "tail")},
	{"SQLite from two mounts", sqliteFromTwoMounts},
}

// sampleTree fills $1 with a small C program and some awkward files.
const sampleTree = `
	cd "$1"; mkdir -p src "a dir/deep/er"
	head -c 5000000 /dev/urandom >large
	echo end | dd of=sparse bs=1M seek=20 status=none
	echo fixed >"a dir/read-only"; chmod 444 "a dir/read-only"
	touch -d 2001-02-03T04:05:06.789 "a dir/deep/er/empty"
	ln large "a dir/hard"; ln -s ../large "a dir/soft"
	cd src
	for i in $(seq 40); do
		echo "int f$i(void) { return $i; }" >$i.c
		echo "{ int f$i(void); sum += f$i(); }" >>calls.h
	done
	printf '#include <stdio.h>\nint main(void) { int sum = 0;\n#include "calls.h"\nprintf("%%d", sum); }\n' >sum.c
	echo 'sum: $(patsubst %.c,%.o,$(wildcard *.c))' >Makefile`

// program returns a test that runs a script, with a local sample tree as $3.
func program(text string, needs ...string) func(*testing.T, twins) {
	return func(t *testing.T, dir twins) {
		gridtest.Need(t, needs...)
		local := t.TempDir()
		shell(t, sampleTree, local)
		shell(t, text, dir.here, dir.there, local)
	}
}

func sqliteFromTwoMounts(t *testing.T, dir twins) {
	gridtest.Need(t, "sqlite3")
	database := dir.join("db")
	shell(t, `sqlite3 "$1" 'create table log(n integer primary key, padding); create table total(n); insert into total values(0)'`, database.here)
	var writers errgroup.Group
	for _, path := range database.both() {
		writers.Go(func() error {
			writer := script(`{
				echo .timeout 120000
				for i in $(seq 50); do
					echo 'begin immediate; update total set n = n+1; insert into log select n, randomblob(3000) from total; commit;'
				done
			} | sqlite3 -bail "$1"`, path)
			writer.Stderr = t.Output()
			return writer.Run()
		})
	}
	must(t, writers.Wait())
	for _, path := range database.both() {
		if got := shell(t, `sqlite3 "$1" 'pragma integrity_check; select count(*), max(n) from log'`, path); got != "ok\n100|100" {
			t.Errorf("%s has %q", path, got)
		}
	}
}

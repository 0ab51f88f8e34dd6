package history

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// shellAs runs a script for a user of the group 500, and returns its output and whether it succeeded.
func shellAs(uid uint32, dir, script string) (output string, succeeded bool) {
	cmd := exec.Command("sh", "-ec", "umask 002; "+script)
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: 500}}
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

func TestX1540ACopyOfThePastIsWholeOrFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const ada, bob = 1001, 1002
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	top := g.Mount(gridtest.North)
	succeed(t, os.Chmod(filepath.Dir(g.Dir), 0o755))
	gridtest.Shell(t, top, "mkdir -m 777 p out; mkdir -m 777 p/public; mkdir -m 770 p/group; chgrp 500 p/group")
	g.Run("versions", "on", "/p")
	must := func(uid uint32, script string) {
		t.Helper()
		if out, ok := shellAs(uid, top, script); !ok {
			t.Fatalf("%s: %s", script, out)
		}
	}
	must(ada, "mkdir p/public/run; for d in p/public p/group p/public/run; do echo a > $d/ada.csv; done")
	must(bob, "for d in p/public p/group p/public/run; do echo b > $d/bob.csv; done; ln p/public/run/bob.csv p/public/run/link")
	then := time.Now().UTC().Format(time.RFC3339Nano)
	must(bob, "rm p/public/bob.csv p/group/bob.csv; rm -r p/public/run")

	for _, test := range []struct{ view, complaint string }{
		{"p/public/.twinfs-versions/@" + then, history.WithheldName},
		{"p/group/.twinfs-versions/@" + then, history.WithheldName},
		{"p/public/.twinfs-versions/run@*", history.WithheldName},
	} {
		for _, copier := range []string{"cp -r . $out", "cp -r * $out", "tar cf $out/all.tar . || { tar xf $out/all.tar -C $out; exit 1; }"} {
			script := "out=$(mktemp -d $PWD/out/XXXXXX); trap 'cat $out/ada.csv' EXIT; cd " + test.view + "; " + copier
			if out, ok := shellAs(ada, top, script); ok || !strings.Contains(out, test.complaint) || strings.Contains(out, "bob.csv") || !strings.HasSuffix(out, "\na\n") {
				t.Errorf("%s: succeeded: %v, with: %s", script, ok, out)
			}
		}
	}
	if out, _ := shellAs(ada, top, "cat p/group/.twinfs-versions/@"+then+"/bob.csv"); !strings.Contains(out, "Permission denied") {
		t.Errorf("asked for by name, Bob's file gives: %s", out)
	}
	must(bob, "cp -r p/public/.twinfs-versions/run@* out/run; cat out/run/ada.csv out/run/bob.csv out/run/link")
}

func TestX1540WhatPutsATreeBackSaysWhatOthersFilesItLeft(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, root, _, _ := gridtest.StartHistoryGrid(t)
	for _, line := range []string{"user add ada", "user add bob", "credential issue user/ada", "credential issue user/bob", "mkdir /p", "versions on /p"} {
		g.Run(strings.Fields(line)...)
	}
	ctx, ada, bob := t.Context(), g.ClientOf("ada", gridtest.North), g.ClientOf("bob", gridtest.North)
	succeed(t, root.Chmod(ctx, "/p", 0o777))
	succeed(t, ada.Mkdir(ctx, "/p/run", 0o777))
	for _, name := range []string{"/p/deleted", "/p/overwritten", "/p/run/his"} {
		succeed(t, writeInPlace(ctx, bob, name, []byte("old"), 0o644))
	}
	then := time.Now().Format(time.RFC3339Nano)
	succeed(t, bob.Remove(ctx, "/p/deleted"))
	succeed(t, writeInPlace(ctx, bob, "/p/overwritten", []byte("new"), 0o644))
	out, err := g.Try("--credential=ada", "versions", "rollback", "/p", "--to", then)
	for _, complaint := range []string{"others have removed or renamed 1 file here", "/p/overwritten: what it had then is another user's"} {
		if err == nil || !strings.Contains(out, complaint) || strings.Contains(out, "/p/deleted") {
			t.Errorf("the rollback should say %q, and no deleted file's name: %s: %v", complaint, out, err)
		}
	}

	if _, err := g.Try("cp", "-r", "twinfs:/p/.twinfs-versions/@"+then, t.TempDir()); err == nil || !strings.Contains(err.Error(), "only a mount shows") {
		t.Errorf("copying the past with no mount: %v", err)
	}

	succeed(t, bob.RemoveAll(ctx, "/p/run"))
	if done, err := ada.Restore(ctx, "/p/run", client.RestoreOptions{}); err == nil || done != (client.Restored{Files: 1, Left: 1}) {
		t.Errorf("restoring a directory without Bob's file: %+v, %v", done, err)
	}
}

func TestX3629AGuessAtAnothersDeletedNameIsNotConfirmed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const ada, bob = 1001, 1002
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	top := g.Mount(gridtest.North)
	succeed(t, os.Chmod(filepath.Dir(g.Dir), 0o755))
	gridtest.Shell(t, top, "mkdir -m 777 p")
	g.Run("versions", "on", "/p")
	then, ok := shellAs(bob, top, "echo b >p/right; date -u +%FT%T.%NZ; rm p/right")
	if !ok {
		t.Fatal(then)
	}
	guess := func(name string) string {
		out, _ := shellAs(ada, top, "cd p/.twinfs-versions/@"+strings.TrimSpace(then)+"; cat "+name)
		return strings.ReplaceAll(out, name, "NAME")
	}
	for _, first := range []string{"true", "touch p/right p/wrong", "rm p/right p/wrong"} {
		shellAs(ada, top, first)
		if right, wrong := guess("right"), guess("wrong"); right != wrong || !strings.Contains(right, "denied") {
			t.Errorf("after %q, a right guess gives %q, and a wrong one %q", first, right, wrong)
		}
	}
}

// A sharedProject keeps versions, and everyone may write in it.
type sharedProject struct {
	*testing.T
	dir, twinfs string
}

func startSharedProject(t *testing.T) sharedProject {
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	top := g.Mount(gridtest.North)
	succeed(t, os.Chmod(filepath.Dir(g.Dir), 0o755))
	gridtest.Shell(t, filepath.Dir(g.Dir), "install -m 755 "+gridtest.Binary(t)+" twinfs")
	gridtest.Shell(t, top, "mkdir -m 777 p")
	g.Run("versions", "on", "/p")
	return sharedProject{t, filepath.Join(top, "p"), filepath.Join(filepath.Dir(g.Dir), "twinfs")}
}

func (p sharedProject) as(uid uint32, script string) string {
	p.Helper()
	out, ok := shellAs(uid, p.dir, strings.ReplaceAll(script, "twinfs ", p.twinfs+" "))
	if !ok {
		p.Fatalf("%s: %s", script, out)
	}
	return strings.TrimSpace(out)
}

func TestX3940AColleaguesDeletionStopsNoRollback(t *testing.T) {
	gridtest.Long(t)
	const ada, bob = 1001, 1002
	p := startSharedProject(t)
	p.as(bob, "touch notes; mkdir old new")
	then := p.as(ada, "mkdir -p run far/in; for d in run far/in; do echo good >$d/result; done; date -u +%FT%T.%NZ")
	p.as(ada, "mv far/in moved; echo spoilt >moved/result")
	p.as(ada, "mv run run7; echo spoilt >run7/result")
	p.as(bob, "rm notes")
	p.as(bob, "mv old older; mv new old")
	for _, dir := range []string{"run7", "moved"} {
		p.as(ada, "twinfs versions rollback "+dir+" --to "+then+"; grep good "+dir+"/result")
	}
	wantPhrases(t, p.as(ada, "! twinfs versions rollback old --to "+then), "another user's")
}

func TestX4140ARollbackRevertsNoDirectoryThatTookAColleaguesName(t *testing.T) {
	gridtest.Long(t)
	const ada, bob = 1001, 1002
	p := startSharedProject(t)
	p.as(bob, "mkdir current; echo first >current/result")
	then := p.as(ada, "mkdir next; echo draft >next/result; date -u +%FT%T.%NZ")
	p.as(bob, "mv current archive")
	p.as(ada, "echo second >next/result; mv next current")
	wantPhrases(t, p.as(ada, "! twinfs versions rollback current --to "+then), "another user's")
	p.as(ada, "grep second current/result")
}

func TestX4070NorOneOfADirectoryThatCameFromElsewhereAfterIt(t *testing.T) {
	knownbug.Open(t, "X4070")
	gridtest.Long(t)
	const ada, bob = 1001, 1002
	p := startSharedProject(t)
	p.as(bob, "touch notes")
	then := p.as(ada, "mkdir -p far/run; echo good >far/run/result; date -u +%FT%T.%NZ")
	p.as(bob, "rm notes")
	p.as(ada, "mv far/run .; echo spoilt >run/result; twinfs versions rollback run --to "+then+"; grep good run/result")
}

func TestX3930ADirectorysVersionComesBackWithItsFiles(t *testing.T) {
	gridtest.Long(t)
	const ada, bob = 1001, 1002
	p := startSharedProject(t)
	p.as(ada, "mkdir -p run/below; echo result >run/below/out; rm -r run; twinfs versions restore .twinfs-versions/run@*; grep result run/below/out")

	p.as(ada, "mkdir shared; echo hers >shared/hers")
	p.as(bob, "echo his >shared/his; rm shared/his")
	wantPhrases(t, p.as(ada, "rm -r shared; ! twinfs versions restore .twinfs-versions/shared@*"), "without 1 file")
	p.as(ada, "grep hers shared/hers")
}

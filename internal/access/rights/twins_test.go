package rights

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// These tests compare the parsers and their rules with the programs of the same names, on a local disk.

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// localFiles returns a file and a directory, once the program is known to be GNU's or Linux's.
func localFiles(t *testing.T, program string) []string {
	if out, _ := exec.Command(program, "--version").Output(); !strings.HasPrefix(string(out), program+" ") {
		t.Skip("there is no " + program)
	}
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/file", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(dir+"/dir", 0o700); err != nil {
		t.Fatal(err)
	}
	return []string{dir + "/file", dir + "/dir"}
}

func modeOf(t *testing.T, name string) (bits uint32, isDir bool) {
	var st unix.Stat_t
	if err := unix.Stat(name, &st); err != nil {
		t.Fatal(err)
	}
	return st.Mode & allBits, st.Mode&unix.S_IFMT == unix.S_IFDIR
}

func randomMode(r *rand.Rand) string {
	if r.IntN(6) == 0 {
		return pick(r, "", "", "0", "00", "+", "-", "=") + strconv.FormatInt(r.Int64N(pick[int64](r, 0o1000, 0o11000)), 8)
	}
	var clauses []string
	for range 1 + r.IntN(2) {
		clause := pick(r, "", "", "u", "g", "o", "a", "ug", "go")
		for range 1 + r.IntN(2) {
			clause += pick(r, "+", "-", "=") + pick(r, "", "r", "w", "x", "X", "s", "t", "rwX", "rs", "xt", "u", "g", "o", "ug", "7", "q")
		}
		clauses = append(clauses, clause)
	}
	return strings.Join(clauses, ",")
}

func TestModesMeanWhatTheyDoToChmod(t *testing.T) {
	r, files := rand.New(rand.NewPCG(1, 1)), localFiles(t, "chmod")
	for range 600 {
		name, text, umask, before := pick(r, files...), randomMode(r), pick[uint32](r, 0o022, 0o077, 0o002), r.Uint32N(allBits+1)&^pick[uint32](r, 0, 0o111)
		if err := unix.Chmod(name, before); err != nil {
			t.Fatal(err)
		}
		before, isDir := modeOf(t, name)
		said, _ := exec.Command("sh", "-c", fmt.Sprintf(`umask %o; LC_ALL=C exec chmod -- "$0" "$1"`, umask), text, name).CombinedOutput()
		want, _ := modeOf(t, name)
		mode, err := ParseMode(text, umask)
		if got := mode.Of(before, isDir); got != want || (err != nil) != strings.Contains(string(said), "invalid mode") {
			t.Errorf("%s of %04o (a directory: %v, umask %o) gives %04o, %v; chmod gives %04o, %s", text, before, isDir, umask, got, err, want, said)
		}
	}
	if err := os.Chmod(files[1], 0o700); err != nil {
		t.Fatal(err)
	}
}

func localACLs(t *testing.T, name string) acls {
	read := func(attribute string) acl.List {
		value := make([]byte, 1024)
		n, _ := unix.Getxattr(name, attribute, value) // it fails if there is none
		list, err := acl.Parse(value[:max(n, 0)])
		if err != nil {
			t.Fatal(err)
		}
		return list
	}
	a := acls{read(acl.AccessXattr), read(acl.DefaultXattr)}
	if mode, _ := modeOf(t, name); a.access == nil {
		a.access = acl.OfMode(mode)
	}
	return a
}

func randomEntries(r *rand.Rand, verb Verb) string {
	entries := map[Verb][]string{Set: {"u::rw,g::r,o::-"}}[verb]
	for range 1 + r.IntN(2) {
		entry := pick(r, "", "", "d:") + pick(r, "u:71", "user:72", "g:71", "72", "m:", "g:")
		if verb != Remove {
			entry = pick(r, entry, entry, "o", "u:", "mask") + ":" + pick(r, "r", "rX", "rwx", "-", "r-x", "6", "w")
		}
		entries = append(entries, entry)
	}
	return strings.Join(entries, ",")
}

func TestEditsMeanWhatTheyDoToSetfacl(t *testing.T) {
	r, files := rand.New(rand.NewPCG(2, 2)), localFiles(t, "setfacl")
	byNumber := func(_ acl.Tag, name string) (uint32, error) {
		id, err := strconv.ParseUint(name, 10, 32)
		return uint32(id), err
	}
	for range 600 {
		name, edit := pick(r, files...), Edit{KeepMask: r.IntN(5) == 0}
		args := map[bool][]string{true: {"-n"}}[edit.KeepMask]
		if edit.RemakeMask = !edit.KeepMask && r.IntN(8) == 0; edit.RemakeMask {
			args = append(args, "--mask")
		}
		for range 1 + r.IntN(2) {
			verb := pick(r, Modify, Modify, Modify, Remove, Remove, Set, RemoveAll, RemoveDefault)
			entries := randomEntries(r, verb)
			args = append(args, [...]string{"-m" + entries, "-x" + entries, "--set=" + entries, "-b", "-k"}[verb])
			if err := edit.Add(verb, entries, false, byNumber); err != nil {
				t.Fatal(err)
			}
		}
		was := localACLs(t, name)
		got, err := edit.of(was, name == files[1])
		said, failure := exec.Command("setfacl", append(args, name)...).CombinedOutput()
		if strings.Contains(string(said), "not supported") {
			t.Skip("the disk has no ACLs")
		}
		want := localACLs(t, name)
		if (err != nil) != (failure != nil) || err == nil && (!slices.Equal(got.access, want.access) || !slices.Equal(got.defaults, want.defaults)) {
			t.Errorf("%v of %s, %v, gives %v, %v; setfacl gives %v, %s", args, name, was, got, err, want, said)
		}
	}
}

func TestMalformedEntriesAreRefused(t *testing.T) {
	for _, text := range []string{"", "u:bob", "u:bob:q", "u:bob:8", "m:bob:r", "u:bob:r:x", "u:bob:r,,o:r", "d:"} {
		if new(Edit).Add(Modify, text, false, func(acl.Tag, string) (uint32, error) { return 7, nil }) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

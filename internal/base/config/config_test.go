package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func sample() string {
	text := "version = 1\nid = 'g1'\nsites = ['north', 'south']\n[tuning]\ngrace = '2s'\ncache_bytes = '64MiB'\n"
	for i, n := range []string{
		"s1 meta south", "n1 meta north", "n2 meta north", "s2 meta south",
		"n3 store north", "s3 store south", "w witness witness",
	} {
		f := strings.Fields(n)
		text += fmt.Sprintf("[[node]]\nname = '%s'\nrole = '%s'\nsite = '%s'\naddress = 'host:%d'\ndata = 'nodes/%[1]s'\n",
			f[0], f[1], f[2], 7000+i)
	}
	return text
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "\n") {
		t.Errorf("got error %q, want one line with %q", err, words)
	}
}

func TestMembersFollowTheOrderOfSites(t *testing.T) {
	g, err := parse([]byte(sample()), "/grid")
	if err != nil {
		t.Fatal(err)
	}
	for member, want := range []string{"n1", "n2", "s1", "s2", "w"} {
		if got := g.Voters()[member]; got.Name != want || got.Data != "/grid/nodes/"+want {
			t.Errorf("member %d is %+v, want %s", member, got, want)
		}
	}
	want := DefaultTuning()
	want.Grace, want.CacheBytes = 2*time.Second, 64<<20
	if g.Tuning != want {
		t.Errorf("tuning is %+v, want %+v", g.Tuning, want)
	}
}

func TestSavedGridCanBeMoved(t *testing.T) {
	here, there := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	g, _ := parse([]byte(sample()), here)
	if err := g.Save(); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(here, there); err != nil {
		t.Fatal(err)
	}
	got, err := Load(filepath.Join(there, FileName))
	want, _ := parse([]byte(sample()), there)
	want.file = FileName
	if err == nil {
		got.follower = nil
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("loaded %+v, %v; want %+v", got, err, want)
	}
}

func TestMistakesAreExplained(t *testing.T) {
	for _, c := range []struct{ old, new, words string }{
		{"version = 1", "version = 2\nnovelty = true", "format version 2"},
		{"version = 1", "", "no line `version = 1`"},
		{sample(), " \n", "the file is empty"},
		{"id = 'g1'", "id =\u00a0'g1'", "line 2, column 5: U+00A0 is a no-break"},
		{"id = 'g1'", "\u00a0id = 'g1'", "line 2, column 1: U+00A0 is a no-break"},
		{"id = 'g1'", "id = ‘g1’", "U+2018 '‘'"},
		{"'2s'", "'2 months'", `"months" is not a unit of time`},
		{"address = 'host:7001'", "adress = 'host:7001'", `line 17: unknown key "node.adress"`},
		{"id = 'g1'", "id = ", "line 2"},
		{"grace", "graze", `unknown tuning key "graze"`},
		{"'2s'", "2", `such as "30s"`},
		{"'64MiB'", "'9999999PiB'", "give a size"},
		{"'north', 'south'", "'north'", "exactly 2 sites"},
		{"'north', 'south'", "'north', 'witness'", "neither may be"},
		{"host:7001", "host:7000", "s1 and n1 both have the address host:7000"},
		{"host:7001", "host", "not HOST:PORT"},
		{"name = 'n2'", "name = 'n1'", "both have the name n1"},
		{"name = 'n2'", "name = '../n2'", "letters, digits"},
		{"name = 'n2'", "name = 'admin'", "choose another"},
		{"nodes/n2", "nodes/n1", "both have the data folder"},
		{"role = 'meta'", "role = 'store'", "south has 1"},
		{"role = 'meta'", "role = 'boss'", `role "boss"`},
		{"site = 'south'", "site = 'east'", `site "east" is not north or south`},
		{"site = 'witness'", "site = 'north'", "stands apart"},
		{"'store'\nsite = 'north'", "'store'\nsite = 'south'", "north has no store"},
	} {
		_, err := parse([]byte(strings.Replace(sample(), c.old, c.new, 1)), "/grid")
		wantError(t, err, c.words)
	}
}

func TestDataFolderServesOneNodeOfOneGrid(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "nodes", "n1")
	claim := func(grid, node string) error {
		lock, err := ClaimDataDir(vfs.Default, dir, grid, node)
		if err == nil {
			lock.Close()
		}
		return err
	}
	lock, err := ClaimDataDir(vfs.Default, dir, "g1", "n1")
	if err != nil {
		t.Fatal(err)
	}
	wantError(t, claim("g1", "n1"), "in use")
	lock.Close()
	if err := claim("g1", "n1"); err != nil {
		t.Errorf("claiming it again: %v", err)
	}
	wantError(t, claim("g2", "n1"), "another grid")
	wantError(t, claim("g1", "n2"), "belongs to n1")

	path, good := filepath.Join(dir, StampFile), stamp{grid: "g1", node: "n1"}.encode()
	// Either stamp mends the other.
	for _, name := range []string{StampFile, stampCopy} {
		for _, text := range []string{"", strings.Replace(good, "disk 1", "disk 0", 1)} {
			os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644)
			wantError(t, claim("g1", "n2"), "belongs to n1")
			err := claim("g1", "n1")
			if mended, _ := os.ReadFile(filepath.Join(dir, name)); err != nil || string(mended) != good {
				t.Errorf("with %q in %s: %v, and then it held %q", text, name, err, mended)
			}
		}
	}
	// A running node does the same, but never stamps a folder afresh.
	for _, name := range []string{StampFile, stampCopy} {
		os.Remove(filepath.Join(dir, name))
		if err := CheckDataDir(vfs.Default, dir, "g1", "n1"); err != nil {
			t.Errorf("without %s: %v", name, err)
		}
	}
	wantError(t, CheckDataDir(vfs.Default, t.TempDir(), "g1", "n1"), "empty or gone")
	os.Remove(filepath.Join(dir, stampCopy))
	os.WriteFile(path, []byte(withChecksum("twinfs disk 99\n")), 0o644)
	wantError(t, claim("g1", "n1"), "disk format 99")
	os.WriteFile(path, []byte(strings.Replace(good, "n1", "n2", 1)), 0o644)
	wantError(t, claim("g1", "n2"), "damaged")
	os.Rename(path, filepath.Join(dir, "thesis.tex"))
	wantError(t, claim("g1", "n1"), `holds "thesis.tex"`)
}

func FuzzParse(f *testing.F) {
	f.Add(sample())
	f.Fuzz(func(t *testing.T, text string) {
		if g, err := parse([]byte(text), "/grid"); err == nil {
			g.Voters() // panics unless every member is filled
		}
	})
}

func FuzzDecodeStamp(f *testing.F) {
	f.Add(stamp{grid: "g1", node: "n1"}.encode())
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := decodeStamp(text); err == nil && s.encode() != text {
			t.Errorf("%q was read as %+v", text, s)
		}
	})
}

func TestParseSize(t *testing.T) {
	for text, want := range map[string]int64{
		"0": 0, "010": 10, "512B": 512, "4k": 4 << 10, "64MiB": 64 << 20, "2T": 2 << 40, "1.5 Gi": 3 << 29, "2TB": 2e12,
		"": -1, "-1": -1, "1.5": -1, "2X": -1, "T": -1, "1e3": -1, "8192P": -1,
	} {
		if got, err := ParseSize(text); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%q gives %d, %v; want %d", text, got, err, want)
		}
	}
}

package figures

import (
	"slices"

	"github.com/twinfs/twinfs/internal/testing/job"
)

// A condition is who saves, and over what TCP, as flags of `twinfs-test job`. Each differs from the one before in one thing.
type condition struct {
	label string
	flags []string
}

var conditions = []condition{
	{"root, tuned TCP", []string{"--tcp=tuned", "--admin"}},
	{"a user, tuned TCP", []string{"--tcp=tuned"}},
	{"a user, default TCP", []string{"--tcp=default"}},
}

// job runs some phases at a centre, on a new grid, and returns their rows by name.
func (t *trial) job(c condition, flags ...string) map[string]job.Row {
	var rows []job.Row
	t.decode(t.exec(slices.Concat([]string{t.TwinfsTest, "job", "--json", flag("twinfs", t.Twinfs), flag("dir", t.Scratch)}, c.flags, flags)...), &rows)
	byPhase := map[string]job.Row{}
	for _, row := range rows {
		byPhase[row.Phase] = row
	}
	return byPhase
}

func usersOneWriter(t *trial) {
	sizes := []struct {
		name, flags string
		files       int
	}{{"small", "--census --size=64KiB", 200}, {"256KiB", "--size=256KiB", 40}, {"2MiB", "--size=2MiB", 40}}
	for i, c := range conditions {
		flags := []string{"--mounts=1"}
		for _, s := range sizes {
			one := " --workers=1 " + s.flags + " "
			if flags = append(flags, flag("phase", s.name+one+flag("files", t.scale(s.files)))); i > 0 {
				flags = append(flags, flag("phase", s.name+"-rested"+one+"--pause=500ms "+flag("files", t.scale(15))))
			}
		}
		rows := t.job(c, flags...)
		for _, s := range sizes {
			t.record(s.name+": "+c.label, "p50, ms", rows[s.name].P50)
			if rested, ok := rows[s.name+"-rested"]; ok {
				t.record(s.name+": "+c.label+", after a pause", "p50, ms", rested.P50)
			}
		}
	}
}

func usersFlatOut(t *trial) {
	for _, c := range conditions {
		many := t.job(c, "--mounts=4", "--phase=p --census --size=64KiB --workers=256 --dirs=16 --limit=6s "+flag("files", t.scale(150_000)))
		one := t.job(c, "--mounts=1", "--phase=p --workers=1 --files=1 "+flag("size", t.scale(512<<20)))
		for _, p := range [][2]string{{"p", "saved"}, {"p-read", "read"}} {
			t.record("1,024 callers: "+c.label, p[1]+" a second", float64(many[p[0]].Files)/many[p[0]].Last)
			t.record("one stream: "+c.label, p[1]+", MB/s", float64(one[p[0]].Bytes)/1e6/one[p[0]].Last)
		}
	}
}

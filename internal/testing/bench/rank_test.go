package bench

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func runRank(t *testing.T, o Options) (*RankLog, error) {
	f, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	failure := Rank{Options: o}.Run(t.Context(), f)
	l, err := ReadRankLog(f.Name())
	if err != nil {
		t.Fatal(err, failure)
	}
	return l, failure
}

func TestRanksAreSummedAndTheirFilesChecked(t *testing.T) {
	o := small(t, "save")
	first, err := runRank(t, o)
	if err != nil {
		t.Fatal(err)
	}
	if n, err := first.Verify(t.Context(), o.On[0], 2); n != o.Files || err != nil {
		t.Errorf("%d files were checked: %v", n, err)
	}
	o.Revision = 1
	second, err := runRank(t, o)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := second.Verify(t.Context(), o.On[0], 2); err != nil {
		t.Error(err)
	}
	if _, err := first.Verify(t.Context(), o.On[0], 2); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("another revision's contents gave %v", err)
	}
	if job := SumRanks([]*RankLog{first, second}, 0, time.Hour); job.Saved.Count != 2*o.Files || job.Failed != 0 {
		t.Errorf("the sum is %+v", job)
	}

	lost := o.path(filepath.Join(o.On[0], o.Folder()), 3)
	if err := os.Remove(lost); err != nil {
		t.Fatal(err)
	}
	if _, err := second.Verify(t.Context(), o.On[0], 2); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a lost file gave %v", err)
	}
	if err := os.Mkdir(lost, 0o755); err != nil {
		t.Fatal(err)
	}
	third, err := runRank(t, o)
	if job := SumRanks([]*RankLog{third}, 0, time.Hour); err == nil || job.Saved.Count != o.Files-1 || job.Failed != 1 {
		t.Errorf("with one save that must fail, the sum is %+v, and the error %v", job, err)
	}
}

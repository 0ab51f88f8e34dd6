package audit

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func read(t *testing.T, path string) (entries []Entry) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var e Entry
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			t.Fatal(err)
		}
		entries = append(entries, e)
	}
	return entries
}

func TestAFloodOfRefusalsIsCountedAndHidesNoAct(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 10_000
		dir := t.TempDir()
		stop := Start(vfs.Default, dir, slog.Default())
		refuse := func() { Refusal("user/mallory", func() string { return "promote\nforged line" }, errors.New("no")) }
		for range flood {
			refuse()
		}
		Act("admin/admin", "switchover", nil)
		time.Sleep(time.Second)
		refuse()
		stop()

		refusals, total := read(t, filepath.Join(dir, RefusalsFile)), 0
		for _, e := range refusals {
			total += 1 + int(e.Skipped)
		}
		if len(refusals) != bucketBurst+1 || total != flood+1 {
			t.Errorf("%d lines stand for %d refusals", len(refusals), total)
		}
		if acts := read(t, filepath.Join(dir, ActsFile)); len(acts) != 1 || acts[0].What != "switchover" {
			t.Errorf("the acts are %+v", acts)
		}
	})
}

func TestAFullFileIsSetAside(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, ActsFile)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, fileBytes-10)); err != nil {
		t.Fatal(err)
	}
	stop := Start(vfs.Default, dir, slog.Default())
	Act("admin/admin", strings.Repeat("long ", fieldBytes), nil)
	stop()
	if _, err := os.Stat(path + ".old"); err != nil {
		t.Error(err)
	}
	if acts := read(t, path); len(acts) != 1 || len(acts[0].What) != fieldBytes {
		t.Errorf("the new file has %+v", acts)
	}
}

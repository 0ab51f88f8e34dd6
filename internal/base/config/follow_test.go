package config

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReplacementIsLearnedAndNeverUnlearned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		write := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
			time.Sleep(lookEvery)
		}
		write(sample())
		running, _ := Load(path)
		edited, _ := Load(path)
		witness := &edited.Nodes[len(edited.Nodes)-1]
		witness.Address, witness.Replaced = "elsewhere:1", 100
		if err := edited.Save(); err != nil {
			t.Fatal(err)
		}
		for _, mistake := range []string{sample(), "half a file", ""} {
			if got := running.Current(running.Witness()); got != *witness {
				t.Fatalf("the witness is %+v", got)
			}
			write(mistake)
		}
	})
}

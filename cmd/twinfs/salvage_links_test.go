package main

import (
	"errors"
	"os"
	"testing"
)

func TestX4023ALocalSalvageMakesNoDirectoryThroughALink(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	to := &localSalvage{Root: root}
	if err := errors.Join(to.MkdirAll(".", 0o755), to.MkdirAll("bob/run", 0o755), to.MkdirAll("bob/run", 0o755), to.Symlink("bob", "ada")); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ada", "ada/run", "ada/new"} {
		if to.MkdirAll(name, 0o755) == nil {
			t.Errorf("%s was taken for a directory", name)
		}
	}
}

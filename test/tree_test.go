package test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/client"
)

// contentsOf returns bytes that follow from a name, so a reader can check them.
func contentsOf(name string, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(data)
	return data
}

// sampleSizes lie on both sides of the sizes at which contents change their way.
var sampleSizes = []int{0, 1, 4096, 64 << 10, 128<<10 + 1, 256<<10 + 1, 1<<20 + 17}

// writeSampleTree fills a local folder with what a job might leave behind.
func writeSampleTree(t *testing.T, root string) {
	t.Helper()
	for _, dir := range []string{"run1", "run2/deep/er", "with space"} {
		succeed(t, os.MkdirAll(filepath.Join(root, dir), 0o755))
		for i, size := range sampleSizes {
			name := fmt.Sprintf("%s/result%d", dir, i)
			succeed(t, os.WriteFile(filepath.Join(root, name), contentsOf(name, size), 0o644))
		}
	}
	succeed(t, os.Mkdir(filepath.Join(root, "empty"), 0o700))
	succeed(t, os.WriteFile(filepath.Join(root, "job.sh"), []byte("#!/bin/sh\n"), 0o755))
	succeed(t, os.Symlink("run1/result2", filepath.Join(root, "latest")))
}

// describeTree lists the names, modes and contents under a folder.
func describeTree(t *testing.T, root string) string {
	t.Helper()
	var list bytes.Buffer
	succeed(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		fmt.Fprintf(&list, "%v %s", info.Mode(), name)
		switch path := filepath.Join(root, name); {
		case entry.Type().IsRegular():
			var data []byte
			data, err = os.ReadFile(path)
			fmt.Fprintf(&list, " %d %x", info.Size(), sha256.Sum256(data))
		case entry.Type() == fs.ModeSymlink:
			var target string
			target, err = os.Readlink(path)
			fmt.Fprintf(&list, " -> %s", target)
		}
		list.WriteByte('\n')
		return err
	}))
	return list.String()
}

func wantSameTree(t *testing.T, got, want string) {
	t.Helper()
	if a, b := describeTree(t, got), describeTree(t, want); a != b {
		t.Errorf("%s holds\n%s\nbut %s holds\n%s", got, a, want, b)
	}
}

// writeInPlace gives a file its next generation, where WriteFile would put a new file
// under the name. It makes the file if there is none.
func writeInPlace(ctx context.Context, c *client.Client, name string, data []byte, perm fs.FileMode) error {
	f, err := c.OpenFile(ctx, name, os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return c.WriteFile(ctx, name, data, perm)
	} else if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package gridtest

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
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
)

func Noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

// ContentsOf returns bytes that follow from a name, so a reader can check them.
func ContentsOf(name string, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(data)
	return data
}

// SampleSizes lie on both sides of the sizes at which contents change their way.
var SampleSizes = []int{0, 1, 4096, 64 << 10, 128<<10 + 1, 256<<10 + 1, 1<<20 + 17}

// WriteSampleTree fills a local folder with what a job might leave behind.
func WriteSampleTree(t *testing.T, root string) {
	t.Helper()
	for _, dir := range []string{"run1", "run2/deep/er", "with space"} {
		Succeed(t, os.MkdirAll(filepath.Join(root, dir), 0o755))
		for i, size := range SampleSizes {
			name := fmt.Sprintf("%s/result%d", dir, i)
			Succeed(t, os.WriteFile(filepath.Join(root, name), ContentsOf(name, size), 0o644))
		}
	}
	Succeed(t, os.Mkdir(filepath.Join(root, "empty"), 0o700))
	Succeed(t, os.WriteFile(filepath.Join(root, "job.sh"), []byte("#!/bin/sh\n"), 0o755))
	Succeed(t, os.Symlink("run1/result2", filepath.Join(root, "latest")))
}

// describeTree lists the names, modes and contents under a folder.
func describeTree(t *testing.T, root string) string {
	t.Helper()
	var list bytes.Buffer
	Succeed(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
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

func WantSameTree(t *testing.T, got, want string) {
	t.Helper()
	if a, b := describeTree(t, got), describeTree(t, want); a != b {
		t.Errorf("%s holds\n%s\nbut %s holds\n%s", got, a, want, b)
	}
}

// WriteInPlace gives a file its next generation, where WriteFile would put a new file
// under the name. It makes the file if there is none.
func WriteInPlace(ctx context.Context, c *client.Client, name string, data []byte, perm fs.FileMode) error {
	f, err := c.OpenFile(ctx, name, os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return c.WriteFile(ctx, name, data, perm)
	} else if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func PutText(t *testing.T, c *client.Client, name, text string) {
	t.Helper()
	Succeed(t, c.MkdirAll(t.Context(), filepath.Dir(name), 0o755))
	Succeed(t, c.Put(t.Context(), name, strings.NewReader(text), client.PutOptions{}))
}

func TextOf(t *testing.T, c *client.Client, name string) string {
	t.Helper()
	data, err := c.ReadFile(t.Context(), name)
	if err != nil {
		return "(" + err.Error() + ")"
	}
	return string(data)
}

func FileText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	Succeed(t, err)
	return string(text)
}

func OpenUntilTheEnd(t *testing.T, path string, flags int) *os.File {
	f, err := os.OpenFile(path, flags, 0)
	Succeed(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

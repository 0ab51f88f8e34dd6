package bench

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A Tree is real files, which a run saves in place of made-up ones. What is read back is compared with
// them, so they must stay as they are, and be at the same path on the machine that reads.
type Tree struct {
	Root  string
	Files []TreeFile
}

// A TreeFile is a regular file of a Tree.
type TreeFile struct {
	Path []byte // under the root; JSON would alter a string that is not UTF-8
	Size int
}

// ListTree lists the regular files under a folder. It leaves out links, devices and empty directories.
func ListTree(root string) (*Tree, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if root, err = filepath.EvalSymlinks(root); err != nil {
		return nil, err
	}
	t := &Tree{Root: root}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || path == root {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		under, err := filepath.Rel(root, path)
		t.Files = append(t.Files, TreeFile{[]byte(under), int(info.Size())})
		return err
	})
	if err == nil && len(t.Files) == 0 {
		err = fmt.Errorf("%s is not a folder with files in it", root)
	}
	return t, err
}

// Share returns one rank's files. They are neighbours, so ranks share few directories.
func (t *Tree) Share(rank, ranks int) *Tree {
	return &Tree{t.Root, t.Files[len(t.Files)*rank/ranks : len(t.Files)*(rank+1)/ranks]}
}

// Largest returns the size of the largest file.
func (t *Tree) Largest() (size int) {
	for _, f := range t.Files {
		size = max(size, f.Size)
	}
	return size
}

// read fills buffer from file number n at an offset. The original must reach that far.
func (t *Tree) read(buffer []byte, n, at int) error {
	f, err := os.Open(filepath.Join(t.Root, string(t.Files[n].Path)))
	if err != nil {
		return fmt.Errorf("the original: %w", err)
	}
	defer f.Close()
	if _, err = f.ReadAt(buffer, int64(at)); errors.Is(err, io.EOF) {
		return fmt.Errorf("the original, %s, has become shorter", f.Name())
	}
	return err
}

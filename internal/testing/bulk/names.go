package bulk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
)

// A folder is a directory of a load, with the files that are directly in it.
type folder struct {
	parent       *folder // nil for a project's top
	name         string
	pattern      string
	first, files int // its share of the load's
}

func (f *folder) fileName(i int) string { return fmt.Sprintf(f.pattern, i) }

// layOut returns the folders of the project that starts at a file, each after its parent.
func layOut(first, files int) []*folder {
	number, end := first/projectFiles, first+files
	random := rand.New(rand.NewPCG(uint64(number), 1))
	folders := []*folder{{name: projectName(random, number), first: first}}
	for trail := slices.Clone(folders); first < end; {
		trail = trail[:nextDepth(random, len(trail))]
		f := &folder{
			parent: trail[len(trail)-1], name: folderName(random, len(trail)+1, uint64(len(folders))),
			pattern: filePattern(random), first: first, files: min(folderSize(random), end-first),
		}
		folders, trail, first = append(folders, f), append(trail, f), first+f.files
	}
	return folders
}

// Names knows the path of every file that Load makes, without asking the grid.
type Names struct{ folders []*folder }

// NamesOf returns the names in a load of so many files.
func NamesOf(files int) *Names {
	names := &Names{}
	for first := 0; first < files; first += projectFiles {
		names.folders = append(names.folders, layOut(first, min(projectFiles, files-first))...)
	}
	return names
}

// Len returns the number of files.
func (n *Names) Len() int {
	last := n.folders[len(n.folders)-1]
	return last.first + last.files
}

// Path returns the steps from the root to a file.
func (n *Names) Path(file int) []string {
	f := n.folders[sort.Search(len(n.folders), func(i int) bool { return n.folders[i].first > file })-1]
	path := append(make([]string, 0, maxDepth), f.fileName(file-f.first))
	for ; f != nil; f = f.parent {
		path = append(path, f.name)
	}
	path = append(path, Root)
	slices.Reverse(path)
	return path
}

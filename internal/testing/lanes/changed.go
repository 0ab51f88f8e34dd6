package lanes

import (
	"context"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
)

// Changed returns the functions of test files whose text in the working tree is not what it was at a commit.
// One that has only moved has not changed.
func Changed(ctx context.Context, base string) (map[Test]bool, error) {
	edited, err := output(ctx, "", "git", "diff", "-z", "--name-status", "--no-renames", base, "--", "*_test.go")
	if err != nil {
		return nil, err
	}
	untracked, err := output(ctx, "", "git", "ls-files", "-z", "--others", "--exclude-standard", "--", "*_test.go")
	if err != nil {
		return nil, err
	}
	isEnd := func(r rune) bool { return r == 0 }
	files, before := strings.FieldsFunc(untracked, isEnd), map[string]bool{}
	for words := strings.FieldsFunc(edited, isEnd); len(words) >= 2; words = words[2:] {
		status, file := words[0], words[1]
		if files = append(files, file); status == "A" {
			continue
		}
		source, err := output(ctx, "", "git", "show", base+":"+file)
		if err != nil {
			return nil, err
		}
		if err := eachFunction(file, source, func(_, text string) { before[text] = true }); err != nil {
			return nil, err
		}
	}
	changed := map[Test]bool{}
	for _, file := range files {
		source, err := os.ReadFile(file)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		err = eachFunction(file, string(source), func(name, text string) {
			if !before[text] {
				changed[Test{strings.TrimSuffix("./"+path.Dir(file), "/."), name}] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return changed, nil
}

func eachFunction(name, source string, use func(name, text string)) error {
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv == nil {
			use(function.Name.Name, source[function.Pos()-file.FileStart:function.End()-file.FileStart])
		}
	}
	return nil
}

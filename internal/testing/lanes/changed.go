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
	"slices"
	"strings"
)

// Changed returns the tests whose text in the working tree is not what it was at a commit, and those that
// share a file with a helper or a table that has changed. What has only moved has not changed.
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
		parts, err := declarations(file, source)
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			before[part.text] = true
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
		parts, err := declarations(file, string(source))
		if err != nil {
			return nil, err
		}
		helperChanged := slices.ContainsFunc(parts, func(d declaration) bool { return d.test == "" && !before[d.text] })
		for _, part := range parts {
			if part.test != "" && (helperChanged || !before[part.text]) {
				changed[Test{strings.TrimSuffix("./"+path.Dir(file), "/."), part.test}] = true
			}
		}
	}
	return changed, nil
}

// A declaration is a test, or something that tests use.
type declaration struct{ test, text string }

func declarations(name, source string) (all []declaration, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, d := range file.Decls {
		if general, ok := d.(*ast.GenDecl); ok && general.Tok == token.IMPORT {
			continue
		}
		found := declaration{text: source[d.Pos()-file.FileStart : d.End()-file.FileStart]}
		if function, ok := d.(*ast.FuncDecl); ok && function.Recv == nil && testName.MatchString(function.Name.Name) {
			found.test = function.Name.Name
		}
		all = append(all, found)
	}
	return all, nil
}

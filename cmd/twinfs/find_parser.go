package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/rights"
	"github.com/twinfs/twinfs/internal/base/glob"
)

// A fileTest is an expression of find's.
type fileTest func(path string, info *client.Info) bool

func anyFile(string, *client.Info) bool { return true }

// A findParser reads an expression by recursive descent. It keeps its first error.
type findParser struct {
	*finder
	words []string
	flags *pflag.FlagSet // the command's own, which may come among the tests
	err   error

	actionName string
	acted      bool // on the file that is being tested
}

func (f *finder) parse(words []string, flags *pflag.FlagSet) error {
	f.passes, f.maxDepth = anyFile, math.MaxInt
	if len(words) == 0 {
		return nil
	}
	p := findParser{finder: f, words: words, flags: flags}
	expression := p.either()
	f.passes = func(path string, info *client.Info) bool {
		p.acted = false
		passed := expression(path, info)
		return p.acted || passed && p.actionName == ""
	}
	if len(p.words) > 0 {
		p.failf("%q is out of place", p.words[0])
	}
	return p.err
}

func (p *findParser) failf(format string, args ...any) {
	p.err, p.words = cmp.Or(p.err, fmt.Errorf(format, args...)), nil
}

func (p *findParser) at(words ...string) bool {
	return len(p.words) > 0 && slices.Contains(words, p.words[0])
}

func (p *findParser) next(what string) string {
	if len(p.words) == 0 {
		p.failf("%s is missing", what)
		return ""
	}
	word := p.words[0]
	p.words = p.words[1:]
	return word
}

func (p *findParser) either() fileTest {
	left := p.both()
	if !p.at("-o", "-or") {
		return left
	}
	p.next("-o")
	right := p.either()
	return func(path string, info *client.Info) bool { return left(path, info) || right(path, info) }
}

func (p *findParser) both() fileTest {
	left := p.one()
	if len(p.words) == 0 || p.at("-o", "-or", ")") {
		return left
	}
	if p.at("-a", "-and") {
		p.next("-a")
	}
	right := p.both()
	return func(path string, info *client.Info) bool { return left(path, info) && right(path, info) }
}

func (p *findParser) one() fileTest {
	word := p.next("a test")
	switch word {
	case "!", "-not":
		test := p.one()
		return func(path string, info *client.Info) bool { return !test(path, info) }
	case "(":
		test := p.either()
		p.next(`")"`)
		return test
	}
	name, value, hasValue := strings.Cut(strings.TrimLeft(word, "-"), "=")
	if hasValue {
		p.words = slices.Insert(slices.Clone(p.words), 0, value)
	}
	operand := func() string { return p.next("the value of " + word) }
	if flag := p.flags.Lookup(name); flag != nil && name != "help" && strings.HasPrefix(word, "--") {
		value = flag.NoOptDefVal
		if value == "" || hasValue {
			value = operand()
		}
		if err := p.flags.Set(name, value); err != nil {
			p.failf("%w", err)
		}
		return anyFile
	}
	test, err := p.primary(name, operand)
	if err != nil || !strings.HasPrefix(word, "-") {
		p.failf("%s: %w", word, cmp.Or(err, errNoSuchTest))
	}
	return test
}

var errNoSuchTest = errors.New("there is no such test")

func (p *findParser) primary(name string, operand func() string) (test fileTest, err error) {
	switch name {
	case "name":
		return globTest(operand(), path.Base)
	case "iname":
		return globTest(strings.ToLower(operand()), func(name string) string { return strings.ToLower(path.Base(name)) })
	case "path":
		return pathTest(operand())
	case "type":
		letter := operand()
		if len(letter) != 1 || !strings.Contains("fdlpsbc", letter) {
			err = errors.New("give one of f, d, l, p, s, b and c")
		}
		return func(_ string, info *client.Info) bool { return typeLetter(info.Mode()) == letter[0] }, err
	case "size":
		return sizeTest(operand())
	case "perm":
		return permTest(operand())
	case "xattr":
		attribute := operand()
		if !strings.Contains(attribute, ".") {
			err = errors.New("give an attribute's whole name, such as user.checksum")
		}
		return p.hasXattr(attribute), err
	case "atime", "mtime", "ctime":
		return daysTest(operand(), p.timeTestedBy(name))
	case "mmin", "cmin":
		return minutesTest(operand(), p.timeTestedBy(name))
	case "newer", "anewer", "cnewer":
		than, timeOf := &reference{path: operand()}, p.timeTestedBy(name)
		p.references = append(p.references, than)
		return func(_ string, info *client.Info) bool { return timeOf(info).After(than.modified) }, nil
	case "links":
		return numberTest(operand(), "a count such as +1", func(info *client.Info) int64 { return int64(info.Links()) })
	case "inum":
		inode, err := strconv.ParseUint(operand(), 10, 64)
		return func(_ string, info *client.Info) bool { return info.ShownInode() == inode }, err
	case "user", "group":
		return p.ownerTest(name, operand()), nil
	case "single-site":
		return p.isSingleSite, nil
	case "mindepth":
		p.minDepth, err = parseCount(operand())
	case "maxdepth":
		p.maxDepth, err = parseCount(operand())
	case "print", "print0", "ls":
		return p.action(name)
	case "delete", "exec":
		err = errors.New("find changes nothing and runs nothing; give -print0, and pipe that to a command such as `xargs -0 twinfs rm --any-order`")
	default:
		err = errNoSuchTest
	}
	return anyFile, err
}

// action returns a test that chooses the file. As in find(1), an expression that has one chooses no others.
func (p *findParser) action(name string) (fileTest, error) {
	if p.actionName != "" && p.actionName != name {
		return nil, fmt.Errorf("it cannot be mixed with -%s", p.actionName)
	}
	p.actionName, p.null, p.long = name, name == "print0", name == "ls"
	return func(string, *client.Info) bool {
		p.acted = true
		return true
	}, nil
}

func parseCount(text string) (int, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%q is not a whole number", text)
	}
	return int(n), nil
}

func globTest(pattern string, subject func(path string) string) (fileTest, error) {
	pattern, err := glob.Translate(pattern)
	return func(name string, _ *client.Info) bool {
		matches, _ := path.Match(pattern, subject(name))
		return matches
	}, err
}

// pathTest lets * match a slash too. It refuses a pattern that is spelt as no printed path is, since after "!" that would protect nothing.
func pathTest(pattern string) (fileTest, error) {
	if strings.IndexAny(pattern, "/*?[") != 0 || strings.Contains(pattern, "//") || strings.Contains(pattern, "/./") {
		return nil, errors.New("paths are tested as they are printed, so start with / or *, and leave out twinfs:, // and /./")
	}
	hide := strings.NewReplacer("/", "\x00").Replace
	return globTest(hide(pattern), hide)
}

// numberTest compares a file's measure with N, +N or -N. Form says what to write.
func numberTest(text, form string, measure func(*client.Info) int64) (fileTest, error) {
	want := 0
	if more, ok := strings.CutPrefix(text, "+"); ok {
		text, want = more, 1
	} else if less, ok := strings.CutPrefix(text, "-"); ok {
		text, want = less, -1
	}
	n, err := parseCount(text)
	if err != nil {
		err = fmt.Errorf("%w; write %s", err, form)
	}
	return func(_ string, info *client.Info) bool { return cmp.Compare(measure(info), int64(n)) == want }, err
}

// permTest takes a mode as chmod does. After a dash a file must have all its bits, and after a slash any.
func permTest(text string) (fileTest, error) {
	if len(text) > 1 && text[0] == '+' && strings.Trim(text[1:], "01234567") == "" { // old finds took it for a slash, and GNU's refuses it
		return nil, fmt.Errorf("write /%s for any of those bits, or -%[1]s for all of them", text[1:])
	}
	text, all := strings.CutPrefix(text, "-")
	text, some := strings.CutPrefix(text, "/")
	mode, err := rights.ParseMode(text, 0)
	return func(_ string, info *client.Info) bool {
		has, want := info.PermissionBits(), mode.Of(0, info.IsDir())
		switch {
		case all:
			return has&want == want
		case some:
			return has&want != 0 || want == 0
		}
		return has == want
	}, err
}

// sizeTest rounds a size up to whole units, as find does.
func sizeTest(text string) (fileTest, error) {
	unit := int64(512)
	for suffix, size := range map[string]int64{"c": 1, "k": 1 << 10, "K": 1 << 10, "M": 1 << 20, "G": 1 << 30, "T": 1 << 40} {
		if number, ok := strings.CutSuffix(text, suffix); ok {
			text, unit = number, size
			break
		}
	}
	return numberTest(text, "a size such as +100M, in c, k, M, G or T", func(info *client.Info) int64 { return info.Size()/unit + min(info.Size()%unit, 1) })
}

func (p *findParser) timeTestedBy(test string) func(*client.Info) time.Time {
	switch test[0] {
	case 'a':
		p.testsAtime = true
		return (*client.Info).AccessTime
	case 'c':
		return (*client.Info).ChangeTime
	}
	return (*client.Info).ModTime
}

// daysTest rounds an age down, as find does.
func daysTest(text string, timeOf func(*client.Info) time.Time) (fileTest, error) {
	now := time.Now()
	return numberTest(text, "days with no unit, such as +30", func(info *client.Info) int64 { return int64(math.Floor(now.Sub(timeOf(info)).Hours() / 24)) })
}

// minutesTest rounds an age up, as GNU find does, except that -N is any age under N minutes.
func minutesTest(text string, timeOf func(*client.Info) time.Time) (fileTest, error) {
	now, round := time.Now(), math.Ceil
	if strings.HasPrefix(text, "-") {
		round = math.Floor
	}
	return numberTest(text, "minutes with no unit, such as -90", func(info *client.Info) int64 { return int64(round(now.Sub(timeOf(info)).Minutes())) })
}

// ownerTest takes a name or a number.
func (p *findParser) ownerTest(kind, owner string) fileTest {
	number, err := parseCount(owner)
	if err != nil {
		p.named = append(p.named, [2]string{kind, owner})
	}
	return func(_ string, info *client.Info) bool {
		if err == nil {
			has, err := ownerNumber(p.cmd.Context(), kind, info)
			p.testing.err = cmp.Or(p.testing.err, err)
			return has == number
		}
		user, group := p.owners(info)
		return kind == "user" && user == owner || kind == "group" && group == owner
	}
}

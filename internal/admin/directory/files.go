package directory

import (
	"fmt"
	"strconv"
	"strings"
)

// A File is the text of a passwd or group file, and what to call it in messages.
type File struct{ Name, Text string }

// ReadFiles reads what `getent passwd` and `getent group` print. Those have no ids, so an entry is
// known by its name and number together: if either changes, it is somebody else.
func ReadFiles(passwd, group File) (*Listing, error) {
	var found faults
	listing := &Listing{
		Users: found.parse(passwd, "name:password:uid:gid:comment:home:shell", func(user *Entry, field string) {
			user.GID = found.number(user.Where, field)
		}),
		Groups: found.parse(group, "name:password:gid:members", func(group *Entry, field string) {
			group.Members = strings.FieldsFunc(field, func(r rune) bool { return r == ',' || r == ' ' })
		}),
	}
	return listing, found.err()
}

// parse reads lines of the given form. The two files differ in the meaning of the fourth field.
func (f *faults) parse(file File, form string, fourth func(*Entry, string)) (entries []Entry) {
	// getent prints an entry once for each service that has it.
	seen, count := make(map[string]bool), 0
	for whole := range strings.Lines(strings.TrimPrefix(file.Text, "\ufeff")) {
		count++
		where, line := fmt.Sprintf("%s:%d", file.Name, count), strings.TrimSpace(whole)
		fields := strings.Split(line, ":")
		switch {
		case strings.Contains(line, "\r"):
			f.add(where, "lines end in a carriage return alone; save the file with Unix line ends")
		case line == "", line[0] == '#', seen[line]:
		case len(fields) != strings.Count(form, ":")+1:
			f.add(where, "the line is not %s", form)
		case !strings.HasSuffix(whole, "\n"):
			f.add(where, "the line has no end, so the file may have been cut short; if it is whole, add a newline")
		default:
			e := Entry{Name: fields[0], Number: f.number(where, fields[2]), Where: where}
			e.ID = fmt.Sprintf("%s:%d", e.Name, e.Number)
			fourth(&e, fields[3])
			entries = append(entries, e)
		}
		seen[line] = true
	}
	return entries
}

func (f *faults) number(where, text string) uint32 {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		f.add(where, "%.32q is not a uid or gid", text)
	}
	return uint32(n)
}

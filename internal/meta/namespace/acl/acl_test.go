package acl

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

var example = List{
	{Owner, 7, NoID}, {User, 7, 2}, {User, 0, 3}, {OwningGroup, 4, NoID}, {Group, 2, 20}, {Group, 0, 21}, {Mask, 6, NoID}, {Other, 5, NoID},
}

func TestPermits(t *testing.T) {
	const fileGID = 10
	for _, c := range []struct {
		why       string
		uid, want uint32
		groups    []uint32
		permitted bool
	}{
		{"a named user", 2, 6, nil, true},
		{"the mask limits a named user", 2, 1, nil, false},
		{"a named user gets nothing from groups", 3, 4, []uint32{fileGID}, false},
		{"any one group is enough", 9, 2, []uint32{fileGID, 20}, true},
		{"two groups do not add up", 9, 6, []uint32{fileGID, 20}, false},
		{"a member is not one of the others", 9, 4, []uint32{21}, false},
		{"the mask does not limit others", 9, 5, nil, true},
	} {
		inGroup := func(gid uint32) bool { return slices.Contains(c.groups, gid) }
		if example.Permits(c.uid, inGroup, fileGID, c.want) != c.permitted {
			t.Error(c.why)
		}
	}
}

func TestParseRefusesMalformedLists(t *testing.T) {
	for why, list := range map[string]List{
		"no mask":        slices.Delete(slices.Clone(example), 6, 7),
		"no owner":       example[1:],
		"a user twice":   append(slices.Clone(example), Entry{User, 1, 2}),
		"an unknown tag": append(slices.Clone(example), Entry{3, 1, 2}),
		"a fourth right": append(slices.Clone(example), Entry{User, 8, 9}),
		"no id":          append(slices.Clone(example), Entry{User, 1, NoID}),
	} {
		if _, err := Parse(list.Xattr()); err == nil {
			t.Errorf("a list with %s was accepted", why)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example.Xattr())
	f.Fuzz(func(t *testing.T, xattr []byte) {
		list, _ := Parse(xattr)
		if list == nil {
			return
		}
		r := codec.NewReader(list.Append(codec.NewWriter(0)))
		if stored := Read(&r); r.Close("ACL") != nil || !slices.Equal(stored, list) {
			t.Errorf("%v was stored and came back as %v", list, stored)
		}
		if mode := list.WithMode(0o751).Mode(); mode != 0o751 {
			t.Errorf("the mode after a chmod is %o", mode)
		}
	})
}

func TestX4222TheLongestListOfAnEarlierReleaseCanBeCopied(t *testing.T) {
	list := slices.Clone(example)
	for len(list) < 512 {
		list = slices.Insert(list, len(list)-2, Entry{Group, 4, uint32(100 + len(list))})
	}
	if parsed, err := Parse(list.Xattr()); err != nil || !slices.Equal(parsed, list) {
		t.Errorf("%d of 512 entries were read: %v", len(parsed), err)
	}
	r := codec.NewReader(list.Append(codec.NewWriter(0)))
	if stored := Read(&r); r.Close("ACL") != nil || !slices.Equal(stored, list) {
		t.Errorf("%d stored entries were not read back", len(list))
	}
	list = slices.Insert(list, len(list)-2, Entry{Group, 4, uint32(100 + len(list))})
	if _, err := Parse(list.Xattr()); err == nil {
		t.Errorf("%d entries were accepted", len(list))
	}
}

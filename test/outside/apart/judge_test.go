package main

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/client"
)

func TestTheJudgeCatchesEachBreach(t *testing.T) {
	at := func(start int64, c call) *call { c.Start, c.End = start, start+1; return &c }
	cut := []*episode{{Start: 20, End: 40, SingleSite: true, Refusals: true, Spared: "n"}}
	for want, calls := range map[string][]*call{
		"":                  {at(22, call{Op: "save", Value: 3, Site: "n"}), at(30, call{Op: "read", Value: 2, Stale: true}), at(50, call{Op: "read", Value: 5})},
		"of what nobody":    {at(50, call{Op: "read", Value: 6})},
		"old answer":        {at(15, call{Op: "read", Value: 1})},
		"with no flag":      {at(22, call{Op: "save", Value: 3, Errno: "EIO"}), at(25, call{Op: "read", Value: 3}), at(30, call{Op: "read", Value: 2})},
		"lost save":         {at(30, call{Op: "read", Value: 1, Stale: true})},
		"refused save":      {at(22, call{Op: "save", Value: 3, Errno: "EROFS"}), at(50, call{Op: "read", Value: 3})},
		"nobody had saved":  {at(5, call{Op: "read", Value: 2})},
		"earlier one undid": {at(22, call{Op: "save", Path: sharedPrefix, Value: 9, Errno: "EIO"}), at(25, call{Op: "save", Path: sharedPrefix, Value: 8, Site: "n"}), at(50, call{Op: "read", Path: sharedPrefix, Value: 9})},
		"two sites":         {at(22, call{Op: "save", Value: 3, Site: "n"}), at(25, call{Op: "save", Value: 4, Site: "s"})},
		"one ETag":          {at(1, call{Op: "count", Value: 1}), at(5, call{Op: "count", Value: 1})},
		"no fault excuses":  {at(22, call{Op: "save", Value: 3, Site: "n", Errno: "EIO"})},
		"holder in reach":   {at(50, call{Op: "read", Value: 2, Stale: true})},
		"both sites up":     {at(50, call{Op: "mark", Sites: []string{"n"}})},
		"site out of reach": {at(25, call{Op: "mark", Sites: []string{"n", "s"}})},
	} {
		calls = append(calls, at(1, call{Op: "save", Value: 1}), at(10, call{Op: "save", Value: 2}))
		err := judge(&history{calls, []*call{{Value: 5, Start: 45}}, cut, []*window{{Start: 21, End: 35, Split: true}}}, 0, io.Discard)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("for %q, the judge said %v", want, err)
		}
	}
}

func TestOnlyAFlaggedNotFoundIsRecordedAsOne(t *testing.T) {
	for want, err := range map[string]error{"ENOENT": fmt.Errorf("%w (%w)", syscall.ENOENT, client.ErrStale), "EIO": client.ErrStale} {
		if got := (&call{Op: "mark"}).errnoOf(err); got != want {
			t.Errorf("%v is recorded as %s", err, got)
		}
	}
}

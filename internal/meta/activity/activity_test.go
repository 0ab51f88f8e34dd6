package activity

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"
)

func TestCountsLastAMinute(t *testing.T) {
	var table Table
	ada := Source{Account: "user/ada", Machine: "a"}
	table.Note(9*time.Second, ada, Counts{1, 10, 0})
	table.Note(30*time.Second, ada, Counts{1, 0, 1})
	for at, want := range map[time.Duration]Counts{69: {2, 10, 1}, 70: {1, 0, 1}, 100: {}} {
		if got := table.LastMinute(at * time.Second)[ada]; got != want {
			t.Errorf("after %d s the counts are %v, want %v", at, got, want)
		}
	}
}

func TestMadeUpUsersHideNeitherTheirAccountNorAnother(t *testing.T) {
	var table Table
	const accounts, users = 13, maxDetail + 100
	for i := range uint32(accounts * users) {
		table.Note(0, Source{fmt.Sprint("centre/", i%accounts), i, "m", ""}, Counts{Requests: 1})
	}
	table.Note(0, Source{"user/ada", 0, "a", ""}, Counts{Requests: 5})
	report, total, named := table.Report(0), uint64(0), false
	for _, a := range report {
		total, named = total+a.Requests, named || a.Machine == "a"
	}
	if kept := len(table.LastMinute(0)); kept > accounts*(maxDetail+1)+1 || len(report) > maxReported || total != accounts*users+5 || !named {
		t.Errorf("%d sources are kept, and %d reported, with %d requests; Ada's machine is named: %v", kept, len(report), total, named)
	}
}

func TestAMountsNameIsBoundedAndIsText(t *testing.T) {
	got := MountName("node7:/" + strings.Repeat("é\xff", 1000) + "/data")
	if len(got) > maxMountName || !utf8.ValidString(got) || !strings.HasPrefix(got, "node7:/") || !strings.HasSuffix(got, "/data") {
		t.Errorf("the name is %q", got)
	}
}

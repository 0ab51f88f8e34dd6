package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

// An ageReport is what du --by-age prints for one path.
type ageReport struct {
	Path       string     `json:"path"`
	Usage      []ownerAge `json:"usage"`
	Unreadable int64      `json:"unreadable"`
	Since      time.Time  `json:"reads_noted_since,omitzero"`
}

type ownerAge struct {
	Project string     `json:"project"`
	UID     int        `json:"uid"`
	Owner   string     `json:"owner"`
	Ages    []ageClass `json:"ages"`
}

type ageClass struct {
	FromDays int   `json:"from_days"`
	ToDays   int   `json:"to_days,omitempty"`
	Bytes    int64 `json:"bytes"`
	Files    int64 `json:"files"`
}

func (a *app) reportAges(ctx context.Context, c *client.Client, name string) (ageReport, error) {
	hide := showWalk(c)
	ages, err := c.UsageByAge(ctx, name)
	hide()
	report := ageReport{Path: a.shown(name), Usage: []ownerAge{}, Unreadable: ages.Unreadable, Since: ages.Since}
	names := a.ownerNames(ctx)
	defer names.close()
	for _, u := range ages.Usage {
		row := ownerAge{UID: u.UID, Owner: cmp.Or(names.name("user", uint32(u.UID)), strconv.Itoa(u.UID))}
		if u.Project != "" {
			row.Project = a.shown(u.Project)
		}
		from := 0
		for i, limit := range append(client.AgeLimits(), 0) {
			to := int(limit / (24 * time.Hour))
			row.Ages, from = append(row.Ages, ageClass{from, to, u.ByAge[i].Bytes, u.ByAge[i].Files}), to
		}
		report.Usage = append(report.Usage, row)
	}
	return report, err
}

func (r ageReport) write(out io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROJECT\tOWNER\tLAST USED\tBYTES\tFILES")
	for _, row := range r.Usage {
		for _, class := range row.Ages {
			when := fmt.Sprintf("%d to %d days ago", class.FromDays, class.ToDays)
			if class.ToDays == 0 {
				when = fmt.Sprintf("over %d days ago", class.FromDays)
			}
			if class.Files > 0 {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", human.Printable(cmp.Or(row.Project, "-")), human.Printable(row.Owner), when, human.Bytes(class.Bytes), class.Files)
			}
		}
	}
	err := table.Flush()
	if !r.Since.IsZero() {
		fmt.Fprintf(&text, "reads have been noted since %s, and older files count as used then\n", r.Since.Format(time.DateOnly))
	}
	_, failed := io.WriteString(out, text.String())
	return cmp.Or(err, failed)
}

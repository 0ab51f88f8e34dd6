package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"
)

// A call is a save, a read, a look at a save's mark, or a count. Times are Unix nanoseconds.
type call struct {
	Client string `json:"client"`
	Site   string `json:"site"`
	Op     string `json:"op"`
	Path   string `json:"path"`
	Start  int64  `json:"start"`
	End    int64  `json:"end"`

	Value    uint64   `json:"value,omitempty"` // zero for a file that is absent or empty
	Sites    []string `json:"sites,omitempty"`
	Stale    bool     `json:"stale,omitempty"`
	Negative bool     `json:"negative,omitempty"` // a count that lost its race
	Audit    bool     `json:"audit,omitempty"`    // a read after the faults, which must succeed
	Errno    string   `json:"errno,omitempty"`
	Detail   string   `json:"detail,omitempty"`
	Torn     string   `json:"torn,omitempty"`
}

func (c *call) changes() bool   { return c.Op == "save" || c.Op == "count" }
func (c *call) confirmed() bool { return c.changes() && c.Errno == "" && !c.Negative }

func (c *call) String() string {
	line, _ := json.Marshal(c)
	return time.Unix(0, c.Start).Format("15:04:05.000 ") + string(line)
}

// An episode is a fault, until the grid is sound again, and what it excuses.
type episode struct {
	Fault      string
	Start, End int64
	SingleSite bool   `json:"single_site"` // marks may name one site
	Refusals   bool   // changes may fail and answers be flagged...
	Spared     string // ...but not at this site
	NoReads    bool   `json:"no_reads"`
	OldDisks   bool   `json:"old_disks"` // flagged answers may be older than the fault
	Synced     int64  // until when both sites had every change, if later than Start
}

// A window is a time in which a fault was surely in place.
type window struct {
	Start, End int64
	Split      bool   // the sites' clients could not reach each other's servers
	Down       string // this site could take no copy
	ReadOnly   bool   `json:"read_only"`
}

type line struct {
	Version int      `json:"version,omitempty"`
	Call    *call    `json:"call,omitempty"`
	Begun   *call    `json:"begun,omitempty"` // a save, which its recorder may not live to finish
	Episode *episode `json:"episode,omitempty"`
	Window  *window  `json:"window,omitempty"`
}

type history struct {
	calls      []*call
	unfinished []*call // saves
	episodes   []*episode
	windows    []*window
}

func readHistory(paths []string) (*history, error) {
	h := &history{}
	for _, path := range paths {
		if err := h.read(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return h, nil
}

func (h *history) read(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	type save struct {
		path  string
		value uint64
	}
	unfinished := map[save]*call{}
	for lines := json.NewDecoder(f); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err == io.EOF:
			h.unfinished = slices.AppendSeq(h.unfinished, maps.Values(unfinished))
			return nil
		case err != nil:
			return err
		case l.Begun != nil:
			unfinished[save{l.Begun.Path, l.Begun.Value}] = l.Begun
		case l.Call != nil:
			if h.calls = append(h.calls, l.Call); l.Call.Op == "save" {
				delete(unfinished, save{l.Call.Path, l.Call.Value})
			}
		case l.Episode != nil:
			h.episodes = append(h.episodes, l.Episode)
		case l.Window != nil:
			h.windows = append(h.windows, l.Window)
		}
	}
}

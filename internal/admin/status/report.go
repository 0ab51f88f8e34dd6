package status

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Mode is the promise that a save made now would get.
type Mode string

// The modes.
const (
	TwoSite    Mode = "two-site"
	SingleSite Mode = "single-site"
	ReadOnly   Mode = "read-only"
)

// The states of a node.
const (
	Up         = "up"
	CatchingUp = "catching-up" // running, but not yet voting or in sync
	CutOff     = "cut-off"     // out of the primary's reach, which is not for want of running
	LeftOut    = "left-out"    // running, and kept out of the membership by an operator's order or for a full disk
	Slow       = "slow"        // running, and kept out of the membership for being far slower than the others
	Down       = "down"
	Draining   = "draining"
	Gone       = "gone"    // a store whose copies have been given up
	Unknown    = "unknown" // nobody who could tell has answered

	// Incompatible is a node whose build shares no version of the protocol with the others.
	Incompatible = "incompatible"
)

// Report is the state of a grid. Scripts rely on its JSON names.
type Report struct {
	Mode  Mode   `json:"mode"`
	Epoch uint64 `json:"epoch"`
	// Primary and LeaseSite are empty unless a server holds the write lease.
	Primary   string `json:"primary"`
	LeaseSite string `json:"lease_site"`
	// OnlySite is the site that an operator has asked to go on alone, if any.
	OnlySite        string `json:"only_site,omitempty"`
	SingleSiteFiles uint64 `json:"single_site_files"`
	// Conflict means that the sites have different histories, and an operator must choose one.
	Conflict bool   `json:"conflict,omitempty"`
	Console  string `json:"console"`
	// OldestProtocol is the oldest that the grid speaks. OldPeers
	// has some of the credentials that are connected with a protocol which is to be retired.
	OldestProtocol int      `json:"oldest_protocol,omitempty"`
	OldPeers       []string `json:"old_peers,omitempty"`
	// Gateways has the URL of each, by name.
	Gateways map[string]string `json:"gateways,omitempty"`
	// S3 has the URL of each S3 gateway, by name.
	S3 map[string]string `json:"s3"`

	Saves Saves `json:"saves"`
	// ResumesWith is set if the grid is read-only for want of voters. Starting all of any
	// one list, on the disks that they had, is enough.
	ResumesWith [][]string `json:"resumes_with,omitempty"`

	// UnusedRestores has the servers that dropped a restored backup, each with the path of its note of that.
	UnusedRestores map[string]string `json:"unused_restores,omitempty"`

	Summary string   `json:"summary"`
	Why     []string `json:"why"`
	AtRisk  []string `json:"at_risk"`
	ToDo    []string `json:"to_do"`

	// While StoresInSurvey is above zero, the counts of files may be too low, and
	// SingleSiteFiles is at least one.
	StoresInSurvey   int     `json:"stores_in_survey"`
	UnreachableFiles uint64  `json:"unreachable_files"`
	CatchUp          CatchUp `json:"catch_up"`
	Link             Link    `json:"link"`
	Events           []Event `json:"events"` // the last membership changes, oldest first
	Nodes            []Node  `json:"nodes"`
	// LostChanges are those that mounts have lately written behind, and then could not make.
	LostChanges []LostChange `json:"lost_changes,omitempty"`
	// Snapshots is nil if there is no primary to count them.
	Snapshots *Snapshots `json:"snapshots,omitempty"`
	// CutPaths are those that clients are going round.
	CutPaths []CutPath `json:"cut_paths,omitempty"`

	// Traffic is the primary's totals, or nil if there is no primary.
	Traffic *wire.Traffic `json:"-"`
}

// CatchUp is the progress of making the missing copies.
type CatchUp struct {
	Files          uint64  `json:"files"`
	Bytes          uint64  `json:"bytes"`
	FilesPerSecond float64 `json:"files_per_s"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	SecondsLeft    float64 `json:"seconds_left,omitempty"` // absent while nothing moves
}

// Event is a change of the membership.
type Event struct {
	Time   time.Time `json:"time"`
	Epoch  uint64    `json:"epoch"`
	Reason string    `json:"reason"`
}

// Node is one server's state.
type Node struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Role  string `json:"role"`
	State string `json:"state"`
	// Disk is nil unless the node says that something is wrong with its disk.
	Disk *DiskFault `json:"disk,omitempty"`
	// Bug is the broken invariant that has lately made the node step aside, if any. It may be back.
	Bug string `json:"bug,omitempty"`

	// Version is its build of twinfs, as last seen. It is empty if no server has seen it.
	Version string `json:"version"`

	// For a metadata server.
	InSync  bool    `json:"in_sync,omitempty"`
	Silent  bool    `json:"silent,omitempty"` // a metadata server that did not answer, so its state is what others last heard
	Slow    bool    `json:"slow,omitempty"`   // far slower than the others, whether or not it could be left out; also for a store
	Journal uint64  `json:"journal_seq,omitempty"`
	LagMs   float64 `json:"lag_ms,omitempty"`

	// For a store. Free is the room for new copies: Capacity less its copies, its reserve, and all else on its disk.
	Capacity uint64 `json:"capacity,omitempty"`
	Free     uint64 `json:"free,omitempty"`
	Full     bool   `json:"full,omitempty"`
	// What it could not account for, and has set aside.
	QuarantinedFiles uint64 `json:"quarantined_files,omitempty"`
	QuarantinedBytes uint64 `json:"quarantined_bytes,omitempty"`
	// Every copy on it has been written or verified within this time. It is nil if that is not known.
	ScrubAgeSeconds *uint64 `json:"scrub_age_seconds,omitempty"`
}

// Healthy reports whether saves reach both sites and every node that keeps data is up, on a sound disk.
func (r *Report) Healthy() bool {
	return r.Mode == TwoSite && !slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.KeepsData() && (n.State != Up || n.Disk != nil) })
}

func (s *survey) report() *Report {
	best, backlog := s.best, s.best.GetBacklog()
	r := &Report{
		Mode: ReadOnly, Epoch: best.Epoch, Console: s.grid.Console,
		SingleSiteFiles: backlog.GetSingleSiteFiles(), UnreachableFiles: backlog.GetUnreachableFiles(),
		CatchUp: catchUpOf(backlog), StoresInSurvey: int(backlog.GetStoresInSurvey()),
		Why: []string{}, AtRisk: []string{}, ToDo: []string{}, Events: []Event{},
	}
	r.Conflict = s.conflict()
	r.LostChanges, r.CutPaths = lostChangesOf(best), s.cutPaths()
	r.Snapshots, r.UnusedRestores = snapshotsOf(best.Snapshots), s.unusedRestores()
	r.Gateways, r.S3 = map[string]string{}, map[string]string{}
	for _, w := range s.grid.S3 {
		r.S3[w.Name] = w.URL()
	}
	for _, w := range s.grid.Gateways {
		r.Gateways[w.Name] = w.URL()
	}
	switch {
	case monitor.Loopback(r.Console):
		r.Console = "http://" + r.Console
	case r.Console != "":
		r.Console = "https://" + r.Console
	}
	for i, site := range s.grid.Sites {
		if wire.Sites(best.OnlySite).Has(i) {
			r.OnlySite = site
		}
	}
	if best.Serving {
		primary, _ := s.grid.Node(best.Server)
		r.Primary, r.LeaseSite, r.Traffic = best.Server, primary.Site, best.Traffic
	}
	if best.Serving && best.Writable {
		r.Mode = SingleSite
		if wire.Sites(best.Sites) == wire.BothSites {
			r.Mode = TwoSite
		}
	}
	for _, e := range best.Events {
		r.Events = append(r.Events, Event{Time: time.Unix(0, e.Time), Epoch: e.Epoch, Reason: e.Reason})
	}
	for _, voter := range s.grid.Voters() {
		r.Nodes = append(r.Nodes, s.withDisk(s.voter(voter)))
	}
	if r.Mode == TwoSite && r.unproven(s.otherSite(r.LeaseSite)) {
		r.Mode = SingleSite
	}
	r.Link = s.link(r)
	r.CatchUp = r.CatchUp.atLeast(r.Link.repairRate())
	if r.Mode != TwoSite {
		// What moves meanwhile is within one site, and does not pay what the other is owed.
		r.CatchUp = CatchUp{Files: r.CatchUp.Files, Bytes: r.CatchUp.Bytes}
	}
	r.Nodes = append(r.Nodes, s.stores(r)...)
	r.Nodes = append(r.Nodes, s.gateways()...)
	s.addBuilds(r)
	r.Saves = s.saves(r)
	s.explain(r)
	if r.StoresInSurvey > 0 {
		r.SingleSiteFiles = max(r.SingleSiteFiles, 1) // scripts take zero to mean safe
	}
	return r
}

// catchUpOf estimates the time left from whichever is slower, files or bytes.
func catchUpOf(d *wire.Backlog) CatchUp {
	// Contents that are on their way from the journal to the stores are safe, and a
	// busy grid always has some.
	c := CatchUp{Files: d.GetFiles() - d.GetInlineFiles(), Bytes: d.GetBytes() - d.GetInlineBytes()}
	if c.Files == 0 && c.Bytes == 0 {
		return c
	}
	c.FilesPerSecond, c.BytesPerSecond = d.GetFilesPerSecond(), d.GetBytesPerSecond()
	if c.FilesPerSecond > 0 {
		c.SecondsLeft = float64(c.Files) / c.FilesPerSecond
	}
	if c.BytesPerSecond > 0 {
		c.SecondsLeft = max(c.SecondsLeft, float64(c.Bytes)/c.BytesPerSecond)
	}
	return c
}

// atLeast corrects the estimate by the rate that the link shows. Repair counts only finished
// batches, over several seconds, so its own rates are far too low as a catch-up begins.
func (c CatchUp) atLeast(bytesPerSecond float64) CatchUp {
	if c.Bytes == 0 || bytesPerSecond <= c.BytesPerSecond {
		return c
	}
	c.BytesPerSecond, c.SecondsLeft = bytesPerSecond, float64(c.Bytes)/bytesPerSecond
	c.FilesPerSecond = float64(c.Files) / c.SecondsLeft
	return c
}

func (s *survey) voter(n config.Node) Node {
	node := Node{Name: n.Name, Site: n.Site, Role: n.Role, State: Up}
	seen, hearer := voterIn(s.best, n.Name), s.hearerOf(n.Name)
	isMeta := n.Role == "meta"
	node.Silent = isMeta && s.answerOf(n.Name) == nil
	node.InSync, node.Slow = isMeta && seen.GetInSync(), seen.GetLimping() && hearer != nil
	node.Journal = max(seen.GetLast().GetSeq(), voterIn(hearer, n.Name).GetLast().GetSeq())
	node.LagMs = float64(seen.GetLagNanos()/1000) / 1000
	switch {
	case len(s.answers) == 0:
		node.State = Unknown
	case hearer == nil:
		node.State = Down
	case s.best.Serving && n.Name == s.best.Server:
	case s.best.Serving && !seen.GetHeard() && !node.Slow:
		node.State = CutOff
	case s.best.Serving && isMeta && !node.InSync && s.leftOut(n.Site):
		node.State = LeftOut
	case node.Slow && !node.InSync:
		node.State = Slow
	case s.best.Serving && (seen.GetRecovering() || isMeta && !node.InSync),
		s.best.Serving && hearer.Server == n.Name && !voterIn(hearer, n.Name).GetWhole(),
		// One that has restarted may still be listed, with a disk that is old or empty.
		s.best.Serving && isMeta && !voterIn(hearer, n.Name).GetVouched(),
		voterIn(hearer, n.Name).GetRecovering():
		node.State = CatchingUp
	}
	return node
}

func (s *survey) leftOut(site string) bool {
	index, _ := s.grid.SiteIndex(site)
	return s.best.OnlySite != 0 && !wire.Sites(s.best.OnlySite).Has(index)
}

// stores lists the stores that the primary knows, then those of the
// configuration that it has yet to hear from. It needs the voters in r.
func (s *survey) stores(r *Report) (nodes []Node) {
	states := map[wire.StoreInfo_State]string{
		wire.StoreInfo_UP: Up, wire.StoreInfo_DOWN: Down, wire.StoreInfo_DRAINING: Draining, wire.StoreInfo_GONE: Gone,
	}
	cut, lost := map[string]bool{}, map[string]bool{}
	for i, site := range s.grid.Sites {
		cut[site] = r.cutOff(site)
		// The primary is slow to give up a store, in case it is only busy. But when
		// nothing at all is heard from a site, there is no reason to wait.
		lost[site] = (cut[site] || r.down(site)) && wire.Sites(s.best.SilentStores).Has(i)
	}
	add := func(n Node) {
		if lost[n.Site] && n.State == Up {
			n.State = Down
		}
		switch {
		case !s.best.Serving: // only a primary gets heartbeats
			n.State = Unknown
		case n.State == Down && cut[n.Site]:
			n.State = CutOff
		case (n.State == Up || n.State == Draining) && slices.Contains(s.best.HungUpStores, n.Name):
			n.State = Unknown // it may be back in a moment, on an empty disk
		}
		nodes = append(nodes, s.withDisk(n))
	}
	listed := map[string]bool{}
	for _, store := range s.best.Stores {
		listed[store.Name] = true
		add(Node{
			Name: store.Name, Site: s.grid.Sites[store.Site%2], Role: "store", State: states[store.State],
			Capacity: store.Capacity, Free: store.Free, Full: store.Full,
			Slow: store.GetState() == wire.StoreInfo_UP && (store.GetSlowWrites() || store.GetSlowReads()),
		})
	}
	for _, n := range s.grid.Nodes {
		if n.Role == "store" && !listed[n.Name] && !slices.Contains(s.best.RemovedStores, n.Name) {
			add(Node{Name: n.Name, Site: n.Site, Role: n.Role, State: Down})
		}
	}
	slices.SortFunc(nodes, func(a, b Node) int {
		// Shorter names first, so that store2 comes before store10.
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return nodes
}

// names returns the nodes of a role that are in one of the states. An empty site
// stands for any.
func (r *Report) names(role, site string, states ...string) (names []string) {
	for _, n := range r.Nodes {
		if n.Role == role && (site == "" || n.Site == site) && slices.Contains(states, n.State) {
			names = append(names, n.Name)
		}
	}
	return names
}

// down reports whether nobody hears either of a site's metadata servers.
func (r *Report) down(site string) bool { return len(r.names("meta", site, Down, Incompatible)) == 2 }

// unproven reports whether a site has restarted, and has yet to show that it still has
// the journal. The membership counts it in sync meanwhile, even if its disks are empty.
func (r *Report) unproven(site string) bool {
	return len(r.names("meta", site, CatchingUp)) > 0 && len(r.names("meta", site, Up)) == 0
}

// cutOff reports whether a site is running, all out of the primary's reach.
func (r *Report) cutOff(site string) bool {
	return len(r.names("meta", site, Down, CutOff)) == 2 && !r.down(site)
}

func (s *survey) unusedRestores() map[string]string {
	notes := map[string]string{}
	for _, answer := range s.answers {
		if answer.UnusedRestore != "" {
			notes[answer.Server] = answer.UnusedRestore
		}
	}
	return notes
}

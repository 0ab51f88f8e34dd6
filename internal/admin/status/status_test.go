package status

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A scenario is a grid in some state, and answers as its servers would. Nodes are
// chosen by prefixes of their names, so a site's name stands for all its nodes.
type scenario struct {
	primary    string // empty if none serves
	unwritable bool
	sites      wire.Sites // zero stands for both
	down       []string
	cut        [][2]string
	recovering []string
	full       []string
	draining   []string
	saveSites  wire.Sites
	cramped    []string // with 3% free
	stores     int      // at each site; zero stands for two
	backlog    *wire.Backlog
	link       []*wire.LinkUse
	waitingFor string
	journals   map[string]uint64
	committed  uint64
	conflict   bool
	empty      bool // no server has seen an epoch
	unnoticed  bool // the primary has yet to give up the stores that it does not hear
}

func among(prefixes []string, name string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
}

func (s *scenario) grid() *config.Grid {
	g := &config.Grid{Sites: [2]string{"northgate", "southmere"}}
	for _, site := range g.Sites {
		for i := range 2 {
			g.Nodes = append(g.Nodes, config.Node{Name: fmt.Sprint(site, "-meta", i+1), Role: "meta", Site: site})
		}
		for i := range max(s.stores, 2) {
			g.Nodes = append(g.Nodes, config.Node{Name: fmt.Sprint(site, "-store", i+1), Role: "store", Site: site})
		}
	}
	g.Nodes = append(g.Nodes, config.Node{Name: "witness", Role: "witness", Site: "witness"})
	return g
}

func (s *scenario) hears(a, b string) bool {
	return !among(s.down, b) && !slices.ContainsFunc(s.cut, func(c [2]string) bool {
		return among(c[:1], a) && among(c[1:], b) || among(c[:1], b) && among(c[1:], a)
	})
}

func (s *scenario) Ask(ctx context.Context, server string, _ *wire.Request) (*wire.Reply, error) {
	if among(s.down, server) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	g, sites := s.grid(), s.sites
	if sites == 0 {
		sites = wire.BothSites
	}
	status := &wire.Status{
		Server: server, Epoch: 3, Primary: s.primary, Serving: server == s.primary, Writable: server == s.primary && !s.unwritable,
		Sites: uint32(sites), Backlog: s.backlog, WaitingFor: s.waitingFor, Committed: &wire.Position{Epoch: 2, Seq: s.committed},
	}
	status.Conflict, status.SaveSites, status.LinkUse = s.conflict, uint32(s.saveSites), s.link
	if s.empty {
		status.Epoch = 0
	}
	for _, n := range g.Nodes {
		site, atSite := g.SiteIndex(n.Site)
		if n.Role != "store" {
			status.Voters = append(status.Voters, &wire.VoterStatus{
				Name: n.Name, Heard: s.hears(server, n.Name), Recovering: among(s.recovering, n.Name), Whole: true,
				Vouched: !among(s.recovering, n.Name),
				InSync:  atSite && sites.Has(site) && (s.primary == "" || !among(s.down, n.Name)), Last: &wire.Position{Epoch: 2, Seq: s.journals[n.Name]},
			})
			continue
		}
		store := &wire.StoreInfo{Name: n.Name, Site: uint32(site), Capacity: 4 << 30, Free: 1 << 30, Full: among(s.full, n.Name)}
		if among(s.draining, n.Name) {
			store.State = wire.StoreInfo_DRAINING
		}
		if among(s.cramped, n.Name) {
			store.Free = store.Capacity / 32
		}
		if !s.hears(server, n.Name) {
			status.SilentStores |= uint32(wire.SiteSet(site))
			if !s.unnoticed {
				store.State = wire.StoreInfo_DOWN
			}
		}
		status.Stores = append(status.Stores, store)
	}
	return &wire.Reply{Status: status}, nil
}

// collect reports on the scenario in simulated time, and says how long that took.
func (s *scenario) collect(t *testing.T) (r *Report, text string, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		r = Collect(t.Context(), s.grid(), s)
		took = time.Since(start)
	})
	var b strings.Builder
	if err := r.WriteText(&b); err != nil {
		t.Fatal(err)
	}
	return r, b.String(), took
}

const (
	north1, north2, south1 = "northgate-meta1", "northgate-meta2", "southmere-meta1"

	northOnly, southOnly wire.Sites = 1, 2
)

type list = []string

var faults = []struct {
	name string
	scenario
	mode Mode
	says list
}{
	{"nothing is wrong", scenario{primary: north1},
		TwoSite, list{"Every saved file is safe at both sites", "northgate, held by northgate-meta1 in epoch 3"}},
	{"a store dies", scenario{primary: north1, down: list{"southmere-store2"}},
		TwoSite, list{"southmere-store2 is down", "Start southmere-store2 again", "a store that does not answer", "could not take saves alone"}},
	{"a site's stores fill", scenario{primary: north1, full: list{"southmere"}},
		TwoSite, list{"southmere-store1 and southmere-store2 are full", "No store at southmere can take a copy", "add a store at southmere"}},
	{"X1703: a site is too full to catch up", scenario{primary: north1, cramped: list{"southmere"}, backlog: &wire.Backlog{SingleSiteFiles: 9}},
		TwoSite, list{"southmere-store1 and southmere-store2 are nearly full", "southmere has no room to catch up", "add a store at southmere"}},
	{"a store comes back empty", scenario{primary: north1, backlog: &wire.Backlog{StoresInSurvey: 1}},
		TwoSite, list{"Older files are still being copied", "1 store are still being counted"}},
	{"a site restarts before it is missed", scenario{primary: north1, recovering: list{"southmere"}},
		SingleSite, list{"southmere is back, and rejoins as soon as"}},
	{"a site is back after a forced promotion", scenario{primary: north1, backlog: &wire.Backlog{KeptSites: uint32(southOnly)}},
		TwoSite, list{"southmere deletes nothing", "twinfs node release southmere"}},
	{"a metadata server dies", scenario{primary: north2, down: list{north1}},
		TwoSite, list{"northgate-meta1 is down", "northgate has one metadata server left", "Start northgate-meta1 again"}},
	{"the witness dies, then a metadata server", scenario{primary: north1, down: list{"witness", south1}},
		TwoSite, list{"The witness is down", "southmere-meta1 is down", "the grid may turn read-only"}},
	{"a site dies", scenario{primary: south1, sites: southOnly, down: list{"northgate"}, backlog: &wire.Backlog{SingleSiteFiles: 1200, Files: 1200, Bytes: 5 << 20, BytesPerSecond: 1 << 20}},
		SingleSite, list{"reach only southmere", "northgate is down", "1,200 files would be lost with a site", "Bring northgate back", "none is moving"}},
	{"the link is cut", scenario{primary: north1, sites: northOnly, cut: [][2]string{{"northgate", "southmere"}}},
		SingleSite, list{"southmere is running, but cut off from northgate", "flagged as possibly stale", "Mend the link"}},
	{"the lease holder's site is cut off from everything", scenario{primary: south1, sites: southOnly, cut: [][2]string{{"northgate", "southmere"}, {"northgate", "witness"}}},
		SingleSite, list{"northgate is running, but cut off from southmere", "Its clients cannot write"}},
	{"only a path to the witness is cut", scenario{primary: north1, cut: [][2]string{{"northgate", "witness"}}},
		TwoSite, list{"The witness is running, but cut off from northgate", "Mend the path"}},
	{"a site and the witness are down", scenario{down: list{"southmere", "witness"}},
		ReadOnly, list{"Writes are refused", "flagged", "southmere and the witness are both down", "Nothing saved is lost",
			"they had: southmere-meta1, southmere-meta2 and witness.", "they may be taking writes"}},
	{"the witness of a sole site is down", scenario{sites: northOnly, down: list{"southmere", "witness"}},
		ReadOnly, list{"they had: witness."}},
	{"a sole site has one store left", scenario{primary: north1, sites: northOnly, down: list{"southmere", "northgate-store1"}},
		SingleSite, list{"single-site: Saves fail", "need two stores there, and 1 can take them"}},
	{"every path is cut", scenario{cut: [][2]string{{"northgate", "southmere"}, {"northgate", "witness"}, {"southmere", "witness"}}},
		ReadOnly, list{"northgate-meta1 does not hear southmere-meta1 and southmere-meta2"}},
	{"a site is down, and a metadata server at the other", scenario{sites: northOnly, down: list{"southmere", north2}},
		ReadOnly, list{"must be put on two machines", "Start northgate-meta2 again, on an empty disk", "Nothing saved is lost"}},
	{"the primary has no second machine", scenario{primary: north1, unwritable: true, sites: northOnly, down: list{"southmere", north2}, waitingFor: "too few servers are in sync"},
		ReadOnly, list{"must be put on two machines", "northgate-meta1 reports: too few servers are in sync"}},
	{"a site is down, and the witness restarts", scenario{sites: northOnly, down: list{"southmere"}, recovering: list{"witness"}},
		ReadOnly, list{"writes resume by themselves", "The witness has restarted"}},
	{"the witness restarts before a dead site is dropped", scenario{down: list{"southmere"}, recovering: list{"witness"}},
		ReadOnly, list{"cannot vouch that northgate has the newest changes", "on the disks that they had: southmere-meta1 and southmere-meta2."}},
	{"the single-site holder dies, and the stale site returns", scenario{sites: southOnly, down: list{"southmere"}},
		ReadOnly, list{"it alone has the newest changes", "twinfs promote northgate --lose southmere"}},
	{"the holder dies while the other site lacks contents", scenario{primary: north1, sites: northOnly, down: list{"southmere"}, backlog: &wire.Backlog{UnreachableFiles: 7}},
		SingleSite, list{"7 files cannot be read (EIO)"}},
	{"a restore brings back files whose contents were deleted", scenario{primary: north1, backlog: &wire.Backlog{UnreachableFiles: 7}},
		TwoSite, list{"7 files cannot be read (EIO): every store is running, and none has an intact copy"}},
	{"a site has just returned", scenario{primary: north1, sites: northOnly},
		SingleSite, list{"southmere is back", "southmere-meta1 and southmere-meta2 are catching up"}},
	{"a returned site is being filled", scenario{primary: north1, backlog: &wire.Backlog{SingleSiteFiles: 60000, Files: 60000, Bytes: 3 << 30, FilesPerSecond: 100, BytesPerSecond: 10 << 20}},
		TwoSite, list{"New saves are safe at both sites", "60,000 files (3.0 GiB) to go, at 100 files and 10.0 MiB a second; about 10 min left"}},
	{"every machine has lost power", scenario{down: list{""}},
		ReadOnly, list{"No metadata server answers", "Start the servers"}},
	{"half of a new grid has been started", scenario{empty: true, down: list{"southmere"}, recovering: list{""}},
		ReadOnly, list{"no history yet", "Start southmere-meta1 and southmere-meta2"}},
	{"the power is back", scenario{recovering: list{""}},
		ReadOnly, list{"No server holds the write lease", "are catching up"}},
}

func TestEachFaultIsPutInPlainWords(t *testing.T) {
	for i, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			r, text, _ := fault.collect(t)
			t.Log("\n" + text)
			if r.Mode != fault.mode {
				t.Errorf("the mode is %s, want %s", r.Mode, fault.mode)
			}
			for _, phrase := range fault.says {
				if !strings.Contains(text, phrase) {
					t.Errorf("it does not say %q", phrase)
				}
			}
			if i == 0 && (!r.Healthy() || len(r.Why)+len(r.AtRisk)+len(r.ToDo) > 0) {
				t.Error("a sound grid raises an alarm")
			}
			if len(fault.down)+len(fault.cut) > 0 && r.Healthy() {
				t.Error("it passes for healthy")
			}
		})
	}
}

func TestSilentServersAreNotWaitedForLong(t *testing.T) {
	for want, s := range map[time.Duration]scenario{
		0:             {primary: north1},
		secondOpinion: {primary: north1, down: list{south1}},
		patience:      {down: list{"northgate", "witness"}},
	} {
		if _, _, took := s.collect(t); took != want {
			t.Errorf("with %v down it took %v, want %v", s.down, took, want)
		}
	}
}

// tardy is a scenario in which one server takes a while to answer.
type tardy struct {
	scenario
	server string
	by     time.Duration
}

func (s *tardy) Ask(ctx context.Context, server string, request *wire.Request) (*wire.Reply, error) {
	if server == s.server && !wait.Sleep(ctx, s.by) {
		return nil, ctx.Err()
	}
	return s.scenario.Ask(ctx, server, request)
}

func TestX4870AnInspectionWaitsForAServerThatThePrimaryHears(t *testing.T) {
	for name, c := range map[string]struct {
		grid   tardy
		took   time.Duration
		silent bool
	}{
		"late":         {tardy{scenario{primary: north1}, south1, time.Second}, time.Second, false},
		"out of reach": {tardy{scenario{primary: north1}, south1, time.Hour}, patience, true},
		"dead":         {tardy{scenario: scenario{primary: north1, down: list{south1}}}, secondOpinion, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			r := Inspect(t.Context(), c.grid.grid(), &c.grid)
			silent := slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Silent })
			if took := time.Since(start); took != c.took || silent != c.silent {
				t.Errorf("%s: it took %v, and silent = %v; want %v and %v", name, took, silent, c.took, c.silent)
			}
		})
	}
}

func TestAThousandStoresFitOnAScreen(t *testing.T) {
	s := scenario{primary: north1, stores: 500, down: list{"southmere-store1"}}
	_, text, _ := s.collect(t)
	if strings.Count(text, "\n") > 24 || len(text) > 1500 || !strings.Contains(text, "389 up, 111 down") {
		t.Error(text)
	}
}

func TestJSONKeepsItsPromisedNames(t *testing.T) {
	r, _, _ := (&scenario{primary: north1}).collect(t)
	encoded, _ := json.Marshal(r)
	for _, want := range []string{
		`{"mode":"two-site","epoch":3,"primary":"northgate-meta1","lease_site":"northgate","single_site_files":0,"console":""`,
		`{"name":"witness","site":"witness","role":"witness","state":"up","version":""}`,
	} {
		if !strings.Contains(string(encoded), want) {
			t.Errorf("%s\nlacks %s", encoded, want)
		}
	}
}

func TestPromotionChoosesTheNewestJournalAndCountsTheLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scenario{sites: southOnly, down: list{"southmere"}, journals: map[string]uint64{north1: 90, north2: 100}, committed: 1600}
		p, err := PlanPromotion(t.Context(), s.grid(), s, "northgate", "southmere")
		if err != nil {
			t.Fatal(err)
		}
		if p.Server != north2 || !strings.Contains(p.Loss(), "At least 1,500 changes will be lost") {
			t.Errorf("it would promote %s:\n%s", p.Server, p.Loss())
		}
		if _, err := PlanPromotion(t.Context(), s.grid(), s, "northgate", "northgate"); err == nil {
			t.Error("the wrong site's name was taken as confirmation")
		}
		s = &scenario{primary: south1, sites: southOnly}
		if _, err := PlanPromotion(t.Context(), s.grid(), s, "northgate", "southmere"); err == nil {
			t.Error("it would lose the changes of a site that is serving")
		}
	})
}

// justStarted is a scenario whose servers hear the witness only from some time on.
type justStarted struct {
	scenario
	hearsFrom time.Time
	late      string // a prefix of their names
}

func (j justStarted) Ask(ctx context.Context, server string, request *wire.Request) (*wire.Reply, error) {
	if time.Now().Before(j.hearsFrom) && strings.HasPrefix(server, j.late) {
		j.down = list{"witness"}
	}
	return j.scenario.Ask(ctx, server, request)
}

func TestX4532APromotionGivesNewServersTimeToHearTheWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := justStarted{scenario{journals: map[string]uint64{north1: 100}}, time.Now().Add(time.Second), ""}
		if _, err := PlanPromotion(t.Context(), j.grid(), j, "northgate", "southmere"); err != nil {
			t.Error(err)
		}
		j.hearsFrom, j.late = time.Now().Add(time.Second), north1
		if _, err := PlanPromotion(t.Context(), j.grid(), j, "northgate", "southmere"); err != nil || time.Now().Before(j.hearsFrom) {
			t.Errorf("it did not wait for the server that takes the order: %v", err)
		}
		j.hearsFrom, j.late = time.Now().Add(time.Hour), ""
		if _, err := PlanPromotion(t.Context(), j.grid(), j, "northgate", "southmere"); !strings.Contains(fmt.Sprint(err), "without the witness") {
			t.Errorf("with the witness down it gave %v", err)
		}
	})
}

func TestX1062AnOrdinaryElectionIsNotTakenForTheForcedOne(t *testing.T) {
	s := &scenario{journals: map[string]uint64{north1: 100}}
	p, err := PlanPromotion(t.Context(), s.grid(), s, "northgate", "southmere")
	if err != nil {
		t.Fatal(err)
	}
	s.primary = north1
	r, err := p.Force(t.Context(), s, nil)
	if err != nil || p.WasForced(r) {
		t.Fatalf("it counts as forced, or gave %v", err)
	}
	if r.Epoch += wire.ForcedEpochs; !p.WasForced(r) {
		t.Error("a leap of the epoch does not count as forced")
	}
}

func TestTheStoresOfASilentSiteAreNotShownAsUp(t *testing.T) {
	for want, s := range map[string]scenario{
		Down:   {down: list{"southmere"}},
		CutOff: {cut: [][2]string{{"northgate", "southmere"}}},
		Up:     {down: list{"southmere-meta"}},
	} {
		s.primary, s.sites, s.unnoticed = north1, northOnly, true
		if r, text, _ := s.collect(t); len(r.names("store", "southmere", want)) != 2 {
			t.Errorf("southmere's stores should be %s:\n%s", want, text)
		}
	}
}

// A slowPrimary misses the first question, while its followers keep their leases.
type slowPrimary struct {
	scenario
	asked atomic.Bool
}

func (s *slowPrimary) Ask(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error) {
	if server == s.primary && !s.asked.Swap(true) {
		return nil, wire.Unreachable
	}
	reply, err := s.scenario.Ask(ctx, server, req)
	reply.Status.ReadLease = server != s.primary
	return reply, err
}

func TestAPrimaryThatIsSlowToAnswerDoesNotMakeTheGridReadOnly(t *testing.T) {
	s := &slowPrimary{scenario: scenario{primary: north1}}
	if r := Collect(t.Context(), s.grid(), s); r.Mode != TwoSite {
		t.Errorf("the mode is %s", r.Mode)
	}
}

func TestX533AConflictWithinASiteIsToldOfBeforeAPromotion(t *testing.T) {
	s := &scenario{conflict: true, journals: map[string]uint64{south1: 169, "southmere-meta2": 150}}
	_, report, _ := s.collect(t)
	plan, err := PlanPromotion(t.Context(), s.grid(), s, "southmere", "")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{report, plan.Loss()} {
		text = strings.Join(strings.Fields(text), " ")
		if !strings.Contains(text, "southmere-meta2's journal ends at record 150") || !strings.Contains(text, "stop southmere-meta1 first") {
			t.Errorf("it says: %s", text)
		}
	}
}

func TestX3472SavesGoOnThroughASiteWhoseReturnIsNotOnRecord(t *testing.T) {
	s := scenario{primary: north1, sites: northOnly, saveSites: wire.BothSites, down: list{"northgate-store1"}}
	if r, text, _ := s.collect(t); r.Saves != SavesGoOn {
		t.Errorf("saves are said to %s:\n%s", r.Saves, text)
	}
}

func TestX3474ASiteThatIsOutForADrainIsSaidToBe(t *testing.T) {
	s := scenario{primary: north1, sites: northOnly, draining: list{"southmere-store"}}
	r, text, _ := s.collect(t)
	if !strings.Contains(fmt.Sprint(r.Why), "southmere-store2 are draining") || !strings.Contains(fmt.Sprint(r.ToDo), "node undrain") {
		t.Errorf("the cause or the cure is missing:\n%s", text)
	}
}

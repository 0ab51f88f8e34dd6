package status

import (
	"fmt"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (r *Report) why(format string, args ...any) { r.Why = append(r.Why, fmt.Sprintf(format, args...)) }

func (r *Report) risk(format string, args ...any) {
	r.AtRisk = append(r.AtRisk, fmt.Sprintf(format, args...))
}

func (r *Report) todo(format string, args ...any) {
	r.ToDo = append(r.ToDo, fmt.Sprintf(format, args...))
}

// are makes names the subject of a sentence: "a is", "a and b are".
func are(names []string) string {
	if len(names) == 1 {
		return names[0] + " is"
	}
	return human.List(names) + " are"
}

// explain fills in the report's words from its figures.
func (s *survey) explain(r *Report) {
	switch {
	case len(s.answers) == 0 && len(s.incompatible) > 0:
		s.explainIncompatibility(r)
		return
	case len(s.answers) == 0:
		s.explainSilence(r)
		return
	case !s.best.Serving && len(s.namedBy((*wire.Status).GetRestoreAwaits)) > 0:
		s.explainPendingRestore(r)
		return
	case r.Conflict:
		s.explainConflict(r)
		return
	case r.Mode == ReadOnly && s.best.Epoch == 0:
		explainNewGrid(r)
		s.explainBuilds(r)
		return
	case r.Mode == ReadOnly:
		s.explainReadOnly(r)
	case r.Mode == SingleSite:
		s.explainSingleSite(r)
		s.explainSaves(r)
	default:
		s.explainSaves(r)
	}
	s.explainDisks(r)
	s.explainShortages(r)
	explainTCP(r, s.best.HeldBack)
	s.explainUnusedRestores(r)
	for i, site := range s.grid.Sites {
		if !r.down(site) && !r.cutOff(site) {
			explainServers(r, site)
			explainStores(r, site)
		}
		if wire.Sites(s.best.Backlog.GetKeptSites()).Has(i) {
			r.why("Since a forced promotion, a restore, or a return to old metadata disks, %s deletes nothing, so that what was given up can be recovered.", site)
			r.todo("`twinfs salvage` lists and recovers what a forced promotion gave up. When you have what you need from there, run `twinfs node release %s`.", site)
		}
	}
	if r.OnlySite != "" {
		r.why("An operator has asked %s to go on alone, whenever it can.", r.OnlySite)
		r.todo("When %s can take its copies again, run `twinfs mode two-site`.", s.otherSite(r.OnlySite))
	}
	explainWitness(r)
	explainCutPaths(r)
	explainBacklog(r)
	s.explainBuilds(r)
	explainUpgrade(r)
	explainGateways(r)
}

func (s *survey) explainSilence(r *Report) {
	r.Summary = "No metadata server answers from here, so the grid's state is not known."
	if len(s.diskFaults) > 0 {
		r.Summary = "Nothing can be read or written: every metadata server within reach has stepped aside for its disk."
		s.explainDisks(r)
		return
	}
	if s.refusal != nil {
		r.why("The servers refuse this credential (%v).", s.refusal)
		r.todo("Name a valid credential of this grid with --credential.")
		return
	}
	r.why("The servers are not running, this machine cannot reach them, or the configuration is another grid's.")
	r.todo("Start the servers (for a grid on one machine, `twinfs up`), or check the network and --config.")
}

func (s *survey) explainPendingRestore(r *Report) {
	awaited := human.List(s.namedBy((*wire.Status).GetRestoreAwaits))
	r.Summary = "Writes are refused. A backup has been restored, and is not yet in use."
	r.why("It takes effect once %s can show that no newer metadata is left.", awaited)
	r.todo("Start %s, or mend the paths there. If a site is gone for good, stop the voters, and restore again with `--lose SITE`. That site then has 10 s to answer.", awaited)
}

func (s *survey) explainUnusedRestores(r *Report) {
	for _, server := range s.grid.Metas() {
		if note := r.UnusedRestores[server.Name]; note != "" {
			r.why("The backup that was restored on %s is not in use, since other servers still had metadata. The tree is theirs.", server.Name)
			r.todo("To go back to that backup, stop the voters, move all four servers' databases aside, and restore it again. To keep the tree as it is, delete %s on %s.", note, server.Name)
		}
	}
}

// explainNewGrid is for servers that know of no primary, past or present.
func explainNewGrid(r *Report) {
	r.Summary = "Writes are refused. The servers that answer have no history yet."
	r.why("A new grid, like a server on an empty disk, waits to hear from the other voters.")
	if down := append(r.names("meta", "", Down), r.names("witness", "", Down)...); len(down) > 0 {
		r.todo("Start %s, or mend the paths there.", human.List(down))
	} else {
		r.why("Five empty voters begin no new grid until every store has answered, nor if a store has been part of an earlier one.")
		r.todo("Ask again shortly. If it lasts, check that each voter can reach the four others, and that every store in the configuration is running.")
		r.todo("If the grid is not new, put the voters' own disks back. If those are all lost, `twinfs restore` a backup.")
	}
}

func (s *survey) otherSite(site string) string {
	if site == s.grid.Sites[0] {
		return s.grid.Sites[1]
	}
	return s.grid.Sites[0]
}

func (s *survey) explainSingleSite(r *Report) {
	here, away := r.LeaseSite, s.otherSite(r.LeaseSite)
	switch {
	case r.OnlySite == here:
	case r.down(away):
		r.why("%s is down or out of reach.", away)
		r.todo("Bring %s back, or mend the path to it. It then catches up by itself.", away)
	case r.cutOff(away):
		r.why("%s is running, but cut off from %s. Its clients cannot write, and their reads are flagged as possibly stale.", away, here)
		r.todo("Mend the link between the sites. %s then catches up by itself.", away)
	case r.onlyDrains(away):
		r.why("%s has no store that takes saves, since %s draining. It cannot rejoin without one.", away, are(r.names("store", away, Draining)))
	case len(r.names("store", away, Up)) == 0:
		r.why("%s has no running store, and cannot rejoin without one.", away)
	default:
		r.why("%s is back, and rejoins as soon as its metadata has caught up.", away)
	}
	if awaited := s.best.GetAwaitedStores(); len(awaited) > 0 {
		r.todo("The other site can return only once half of %s's stores answer. Start these, on empty disks if need be: %s.", r.LeaseSite, human.List(awaited))
	}
}

func explainServers(r *Report, site string) {
	down, cut := r.names("meta", site, Down), r.names("meta", site, CutOff)
	if stopped := r.soundNames("meta", site, Down); len(stopped) > 0 {
		r.why("%s down.", are(stopped))
		r.todo("Start %s again, on an empty disk if need be, or on another machine after `twinfs node replace`. It catches up by itself.", stopped[0])
	}
	if len(cut) > 0 {
		r.why("%s running, but cut off from the primary.", are(cut))
		r.todo("Mend the path from %s to %s.", cut[0], r.Primary)
	}
	if len(down)+len(cut) > 0 && r.Mode == TwoSite {
		r.risk("%s has one metadata server left, so it could not take writes alone.", site)
	}
	if late := r.names("meta", site, CatchingUp); len(late) > 0 {
		r.why("%s catching up.", are(late))
	}
	for _, n := range r.Nodes {
		switch {
		case n.Role != "meta" || n.Site != site || !n.Slow:
			continue
		case n.InSync:
			r.why("%s is far slower than the other metadata servers, and saves wait for it.", n.Name)
		default:
			r.why("%s is far slower than the other metadata servers, so saves go on without it.", n.Name)
		}
		r.todo("Check the processors, memory, disk and network of %s. It returns by itself once it keeps up, or at once if it is restarted.", n.Name)
	}
}

func explainSlowStores(r *Report, site string) {
	var slow []string
	for _, n := range r.Nodes {
		if n.Role == "store" && n.Site == site && n.State == Up && n.Slow {
			slow = append(slow, n.Name)
		}
	}
	if len(slow) > 0 {
		r.todo("Check the disk, processors and network of %s: far slower than the other stores at %s. Clients go round a slow store until it keeps up.", someStores(slow), site)
	}
}

func explainStores(r *Report, site string) {
	if down := r.soundNames("store", site, Down, Gone); len(down) > 0 {
		r.why("%s down.", are(down))
		r.todo("Start %s again. Copies on a store that stays away are made anew on the others.", human.List(down))
	}
	explainSlowStores(r, site)
	var full, cramped []string
	for _, n := range r.Nodes {
		switch {
		case n.Role != "store" || n.Site != site || n.State != Up:
		case n.Full:
			full = append(full, n.Name)
		case n.isCramped():
			cramped = append(cramped, n.Name)
		}
	}
	if len(full) > 0 {
		r.why("%s full.", are(full))
	}
	if len(cramped) > 0 {
		r.why("%s nearly full. What is left there is kept for saves, so repair cannot use it.", are(cramped))
	}
	if short := len(full) + len(cramped); short > 0 {
		r.todo("Delete files, or add a store at %s.", site)
		if short == len(r.names("store", site, Up)) {
			r.risk("%s has no room to catch up, or to replace a copy that is lost.", site)
		}
	}
}

// isCramped reports whether repair may have stopped at a store. It stops with up to a blob's room unused.
func (n Node) isCramped() bool {
	kept := wire.RoomForSaves(n.Capacity)
	return n.Free < kept+min(kept, wire.MaxBlob)
}

func explainWitness(r *Report) {
	switch {
	case len(r.soundNames("witness", "", Down)) > 0:
		r.why("The witness is down or out of reach.")
		r.todo("Start the witness again, or mend the paths to it.")
	case len(r.names("witness", "", Down)) > 0: // for its disk
	case len(r.names("witness", "", CutOff)) > 0:
		r.why("The witness is running, but cut off from %s.", r.LeaseSite)
		r.todo("Mend the path from %s to the witness.", r.LeaseSite)
	case len(r.names("witness", "", CatchingUp)) > 0:
		r.why("The witness has restarted, and does not vote until it has caught up.")
	default:
		return
	}
	if r.Mode == TwoSite {
		r.risk("If a site fails before the witness is back, the grid may turn read-only.")
	}
}

func explainBacklog(r *Report) {
	if r.StoresInSurvey > 0 {
		r.risk("The copies on %s are still being counted.", human.Count(r.StoresInSurvey, "store"))
	}
	if r.SingleSiteFiles > 0 {
		r.risk("%s would be lost with a site, having no copy at the other.", human.Count(r.SingleSiteFiles, "file"))
	}
	if r.UnreachableFiles > 0 {
		r.risk("%s cannot be read (EIO): %s.", human.Count(r.UnreachableFiles, "file"), whereLostCopiesAre(r))
		r.todo("`twinfs fsck` lists the files that cannot be read.")
	}
}

// whereLostCopiesAre says no more than is known: a file may have no copy anywhere, as after a restore.
func whereLostCopiesAre(r *Report) string {
	stores := 0
	for _, n := range r.Nodes {
		if n.Role == "store" {
			stores++
		}
	}
	switch {
	case len(r.names("store", "", Up, Draining)) < stores || r.Mode != TwoSite:
		return "any copies are on stores that are out of service"
	case r.StoresInSurvey > 0:
		return "no intact copy has been found so far"
	}
	return "every store is running, and none has an intact copy"
}

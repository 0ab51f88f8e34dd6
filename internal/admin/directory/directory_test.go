package directory

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	admin   = auth.Identity{Role: auth.RoleAdmin, Name: "admin", Serial: "1"}
	kestrel = Options{Source: "kestrel", Centre: "harwell"}
)

// A grid runs the servers' own rules on keys in memory.
type grid struct {
	*testing.T
	kv.Memory
}

// newGrid has a centre, and a user called local who was made by hand.
func newGrid(t *testing.T) *grid {
	g := &grid{T: t}
	g.change(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}})
	g.change(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "local"}}})
	g.change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: "local", Local: 900}}})
	return g
}

func (g *grid) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *grid) change(change *wire.AccountChange) {
	g.Helper()
	if err := g.Update(func(tx kv.Txn) error { return accounts.Change(tx, admin, 0, change) }); err != nil {
		g.Fatalf("%s: %v", accounts.Describe(change), err)
	}
}

func (g *grid) join(user, group string) {
	g.change(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{User: user, Group: group}}})
}

func (g *grid) tables() *wire.AccountReply {
	users, err1 := accounts.Query(g, admin, &wire.AccountQuery{Table: wire.AccountQuery_USERS})
	groups, err2 := accounts.Query(g, admin, &wire.AccountQuery{Table: wire.AccountQuery_GROUPS})
	mappings, err3 := accounts.Query(g, admin, &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS, Centre: "harwell"})
	g.must(errors.Join(err1, err2, err3))
	return &wire.AccountReply{Users: users.Users, Groups: groups.Groups, Mappings: mappings.Mappings}
}

func (g *grid) plan(listing *Listing, options Options) *Plan {
	g.Helper()
	g.must(listing.Select(Filter{MinNumber: 100}))
	plan, err := NewPlan(listing, g.tables(), options)
	g.must(err)
	return plan
}

// sync makes the changes, and checks that none is left.
func (g *grid) sync(listing *Listing, options Options) *Plan {
	g.Helper()
	plan := g.plan(listing, options)
	for _, change := range slices.Concat(plan.Stages[:]...) {
		g.change(change)
	}
	if left := slices.Concat(g.plan(listing, options).Stages[:]...); len(left) > 0 {
		g.Fatalf("a second run would %s", accounts.Describe(left[0]))
	}
	return plan
}

// describe returns each user as "name primary others... local".
func (g *grid) describe() []string {
	var lines []string
	for _, user := range g.tables().Users {
		var others []string
		for _, gid := range user.Groups {
			others = append(others, accounts.GroupName(g, gid))
		}
		slices.Sort(others)
		line := fmt.Sprint(user.Name, " ", accounts.GroupName(g, user.Gid), " ", others)
		for _, local := range user.Locals {
			line += fmt.Sprint(" ", local.Id)
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return lines
}

func (g *grid) want(lines ...string) {
	g.Helper()
	if got := g.describe(); !slices.Equal(got, lines) {
		g.Fatalf("the users are\n%q, want\n%q", got, lines)
	}
}

func (g *grid) uid(name string) uint32 {
	reply, err := accounts.Query(g, admin, &wire.AccountQuery{Table: wire.AccountQuery_USERS, Names: []string{name}})
	g.must(err)
	return reply.Users[0].Uid
}

// files takes users as "name:uid:gid" and groups as "name:gid:members", with spaces between.
func (g *grid) files(users, groups string) *Listing {
	var passwd, group string
	for _, user := range strings.Fields(users) {
		passwd += strings.Replace(user, ":", ":x:", 1) + ":::\n"
	}
	for _, line := range strings.Fields(groups) {
		group += strings.Replace(line, ":", ":x:", 1) + "\n"
	}
	listing, err := ReadFiles(File{"passwd", passwd}, File{"group", group})
	g.must(err)
	return listing
}

func TestANewcomerWithAnOldNameOrNumberIsAnotherUser(t *testing.T) {
	g := newGrid(t)
	g.sync(g.files("root:0:0 cron:9:9 ada:501:50 bob:502:50", "root:0: staff:50: sudo:27:ada physics:600:ada,stranger"), kestrel)
	g.want("ada staff [physics] 501", "bob staff [] 502", "local local [] 900")
	before := []uint32{g.uid("ada"), g.uid("bob")}

	g.sync(g.files("eve:501:50 bob:503:50", "staff:50:"), kestrel)
	g.sync(g.files("eve:501:50 bob:503:50 ada:504:77", "staff:50:"), kestrel)
	g.want("ada ada [] 504", "bob staff [] 503", "eve staff [] 501", "local local [] 900")
	for _, name := range []string{"ada", "bob", "eve"} {
		if slices.Contains(before, g.uid(name)) {
			t.Errorf("%s has a departed user's number", name)
		}
	}
	if accounts.Admit(g, auth.Identity{Role: auth.RoleUser, Name: "bob", Serial: "1"}) == nil {
		t.Error("the departed bob's credential works for the new one")
	}
}

func TestWhatWasMadeByHandIsLeftAlone(t *testing.T) {
	g := newGrid(t)
	plan := g.sync(g.files("local:501:600 ada:900:600 bob:502:601", "physics:600: local:601:ada optics:602:"), kestrel)
	g.want("ada physics []", "local local [] 900")
	if len(plan.Notes) != 4 {
		t.Errorf("the notes are %q", plan.Notes)
	}
	g.join("ada", "local")
	g.join("local", "optics")
	g.sync(g.files("ada:501:600", "physics:600:"), kestrel)
	g.sync(g.files("ada:777:600", "physics:600:"), Options{Source: "other", Adopt: true})
	g.want("ada physics [] 501", "local local [optics] 900")

	uid := g.uid("local")
	g.sync(g.files("ada:501:600 local:502:600", "physics:600:"), Options{Source: "kestrel", Centre: "harwell", Adopt: true})
	g.want("ada physics [] 501", "local physics [local] 502")
	if g.uid("local") != uid {
		t.Error("an adopted user lost their number")
	}
}

func TestACentresOwnFilesDecideOnlyItsMap(t *testing.T) {
	g := newGrid(t)
	g.sync(g.files("ada:501:600 bob:502:600", "physics:600:"), Options{Source: "kestrel"})
	mapOnly := Options{Source: "harwell", Centre: "harwell", MapOnly: true}
	g.sync(g.files("ada:701:800 bob:702:800 eve:703:800", "physics:800:"), mapOnly)
	g.want("ada physics [] 701", "bob physics [] 702", "local local [] 900")
	g.sync(g.files("bob:701:800", "physics:800:"), mapOnly)
	g.want("ada physics []", "bob physics [] 701", "local local [] 900")
}

func TestBadFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"ada:x:501:501:::\nbob:x:502\n":          "passwd:2: the line is not",
		"ada:x:501:501:::/bin/s":                 "cut short",
		"# a comment\rada:x:501:501:::\r":        "carriage return",
		"ada:x:-1:501:::\n":                      "not a uid",
		"a da:x:501:501:::\n":                    "cannot be a user's name",
		"ada:x:501:501:::\nada:x:502:501:::\n":   "also at passwd:1",
		"ada:x:501:501:::\nbob:x:501:501:::\n":   "as does ada",
		"ada:x:4294967296:501:::\n# a comment\n": "not a uid",
	} {
		listing, err := ReadFiles(File{"passwd", text}, File{"group", ""})
		if err == nil {
			err = listing.Select(Filter{})
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// randomListing draws from few names, numbers and ids, so that they are often swapped and reused.
func randomListing(r *rand.Rand) (listing *Listing, want []string) {
	const few = 6
	listing = &Listing{PermanentIDs: true}
	entries := func(n int) (list []Entry) {
		names, numbers, ids := r.Perm(few), r.Perm(few), r.Perm(few)
		for i := range n {
			list = append(list, Entry{Name: fmt.Sprint("n", names[i]), Number: uint32(500 + numbers[i]), ID: fmt.Sprint(ids[i]), Where: "here"})
		}
		return list
	}
	listing.Users, listing.Groups = entries(r.IntN(few+1)), entries(1+r.IntN(few))
	for i := range listing.Users {
		user, primary := &listing.Users[i], listing.Groups[r.IntN(len(listing.Groups))]
		user.GID = primary.Number
		var others []string
		for j, group := range listing.Groups {
			if r.IntN(2) == 0 {
				listing.Groups[j].Members = append(group.Members, user.Name)
				others = append(others, group.Name)
			}
		}
		others = slices.DeleteFunc(others, func(name string) bool { return name == primary.Name })
		slices.Sort(others)
		want = append(want, fmt.Sprint(user.Name, " ", primary.Name, " ", others, " ", user.Number))
	}
	return listing, slices.Sorted(slices.Values(append(want, "local local [] 900")))
}

func TestAnyDirectoryIsReachedFromAnyInterruption(t *testing.T) {
	for seed := range uint64(100) {
		g, r := newGrid(t), rand.New(rand.NewPCG(seed, 0))
		numberOf, idOf := make(map[string]uint32), make(map[uint32]string)
		for range 10 {
			interrupted, _ := randomListing(r)
			var changes []*wire.AccountChange
			for _, stage := range g.plan(interrupted, kestrel).Stages {
				r.Shuffle(len(stage), func(i, j int) { stage[i], stage[j] = stage[j], stage[i] })
				changes = append(changes, stage...)
			}
			for _, change := range changes[:r.IntN(len(changes)+1)] {
				g.change(change)
			}

			listing, want := randomListing(r)
			g.sync(listing, kestrel)
			g.want(want...)
			if groups := g.tables().Groups; len(groups) != len(listing.Groups)+1 {
				t.Fatalf("seed %d: the groups are %v", seed, groups)
			}
			for _, user := range listing.Users {
				uid := g.uid(user.Name)
				if numberOf[user.ID] != 0 && numberOf[user.ID] != uid || idOf[uid] != "" && idOf[uid] != user.ID {
					t.Fatalf("seed %d: entry %s has the number %d; before, they were %v", seed, user.ID, uid, numberOf)
				}
				numberOf[user.ID], idOf[uid] = uid, user.ID
			}
		}
	}
}

func TestA30WhatTheFilterLeavesOutIsNotChanged(t *testing.T) {
	const users, groups = "ada:701:700 bob:502:502 eve:703:600", "staff:700:bob lab:600:ada,bob"
	for _, options := range []Options{kestrel, {Source: "kestrel", Centre: "harwell", MapOnly: true}} {
		for _, filter := range []Filter{{Exclude: []string{"bob"}}, {Exclude: []string{"lab"}}, {MinNumber: 650}} {
			g := newGrid(t)
			g.sync(g.files(users, groups), kestrel)
			listing := g.files(users, groups)
			g.must(listing.Select(filter))
			plan, err := NewPlan(listing, g.tables(), options)
			g.must(err)
			for _, change := range slices.Concat(plan.Stages[:]...) {
				t.Errorf("with %+v and %+v, a run would %s", filter, options, accounts.Describe(change))
			}
		}
	}
}

func TestA30ANewcomerIsNotMappedToAnExcludedUser(t *testing.T) {
	g := newGrid(t)
	g.sync(g.files("bob:502:700", "staff:700:"), kestrel)
	listing := g.files("eve:502:700", "staff:700:")
	g.must(listing.Select(Filter{Exclude: []string{"bob"}}))
	plan, err := NewPlan(listing, g.tables(), kestrel)
	g.must(err)
	for _, change := range slices.Concat(plan.Stages[:]...) {
		g.change(change)
	}
	g.want("bob staff []", "eve staff [] 502", "local local [] 900")
}

func TestX3492AnyEntryTakesItsNumberFromAnExcludedLeaver(t *testing.T) {
	for _, excluded := range [][]string{{"bob"}, {"bob", "eve"}} {
		g := newGrid(t)
		g.sync(g.files("ada:501:700 bob:502:700", "staff:700:"), kestrel)
		listing := g.files("ada:501:700 eve:502:700", "staff:700:")
		g.must(listing.Select(Filter{Exclude: excluded}))
		plan, err := NewPlan(listing, g.tables(), Options{Source: "kestrel", Centre: "harwell", MapOnly: true})
		g.must(err)
		for _, change := range slices.Concat(plan.Stages[:]...) {
			g.change(change)
		}
		g.want("ada staff [] 501", "bob staff []", "local local [] 900")
	}
}

func TestA32ALowGroupIsFollowedForAsLongAsTheDirectoryHasIt(t *testing.T) {
	g := newGrid(t)
	g.sync(g.files("ada:501:700 bob:502:60", "staff:700: lab:60:ada"), kestrel)
	g.sync(g.files("ada:501:700", "staff:700: lab:60:ada"), kestrel)
	g.want("ada staff [lab] 501", "local local [] 900")
	g.sync(g.files("ada:501:700", "staff:700: lab:60:"), kestrel)
	g.want("ada staff [] 501", "local local [] 900")
	if removed := g.sync(g.files("ada:501:700", "staff:700:"), kestrel).Groups.Removed; removed != 1 {
		t.Errorf("once lab has left the directory, %d groups are removed", removed)
	}
}

func TestX3363ALowGroupThatIsFollowedHasItsMembersChecked(t *testing.T) {
	g := newGrid(t)
	g.sync(g.files("ada:501:700 bob:502:60", "staff:700: lab:60:ada"), kestrel)
	listing := g.files("ada:501:700", "staff:700: lab:60:adda audio:29:pulse")
	g.must(listing.Select(Filter{MinNumber: 500}))
	_, err := NewPlan(listing, g.tables(), kestrel)
	g.must(err)
	if unknown, _ := listing.UnknownMembers(g.tables()); len(unknown) != 1 || !strings.Contains(unknown[0], "adda") {
		t.Errorf("the unknown members are %q", unknown)
	}
}

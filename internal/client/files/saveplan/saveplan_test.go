package saveplan

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestMake(t *testing.T) {
	const limit = 1000
	far := func(change func(*Facts)) Facts {
		f := Facts{Buffers: 1, Unsent: limit + 1, Nameable: limit + 1, Protocol8: true, InlineLimit: limit, BothSites: true, PrimaryFar: true}
		change(&f)
		return f
	}
	invited := func(f *Facts) { f.Unsent, f.MiddlingLimit = 200<<10, 256<<10 }
	small := func(f *Facts) { f.Unsent = limit }
	smallWithAttrs := func(f *Facts) { f.Unsent, f.Attrs = limit, true }
	for name, row := range map[string]struct {
		Facts
		History
		want Plan
	}{
		"small":                       {far(small), History{}, Plan{Route: Inline}},
		"small, refused":              {far(small), History{Refused: true}, Plan{Route: Uploaded}},
		"medium":                      {far(func(*Facts) {}), History{}, Plan{Route: Named}},
		"medium, invited":             {far(invited), History{}, Plan{Route: Inline}},
		"medium, invited and refused": {far(invited), History{Refused: true}, Plan{Route: Uploaded}},
		"medium, invited at one site": {far(func(f *Facts) { invited(f); f.BothSites = false }), History{}, Plan{Route: Uploaded}},
		"medium, refused":             {far(func(*Facts) {}), History{Refused: true}, Plan{Route: Uploaded}},
		"medium, beside the primary":  {far(func(f *Facts) { f.PrimaryFar = false }), History{}, Plan{Route: Uploaded}},
		"medium, at one site":         {far(func(f *Facts) { f.BothSites = false }), History{}, Plan{Route: Uploaded}},
		"under way":                   {far(func(f *Facts) { f.Unsent = 0 }), History{}, Plan{Route: Named}},
		"under way, refused":          {far(func(f *Facts) { f.Unsent = 0 }), History{Refused: true}, Plan{Route: Uploaded}},
		"under way, and not awaited":  {far(func(f *Facts) { f.Unsent, f.Nameable = 0, 0 }), History{}, Plan{Route: Uploaded}},
		"large":                       {far(func(f *Facts) { f.Unsent, f.Nameable = 0, sizes.Middling+1 }), History{}, Plan{Route: Named}},
		"two buffers":                 {far(func(f *Facts) { f.Buffers, f.Unsent = 2, 1 }), History{}, Plan{Route: Named}},
		"protocol 7, middling":        {far(func(f *Facts) { f.Protocol8, f.Nameable = false, sizes.Middling }), History{}, Plan{Route: Named}},
		"protocol 7, large":           {far(func(f *Facts) { f.Protocol8, f.Nameable = false, sizes.Middling+1 }), History{}, Plan{Route: Uploaded}},
		"protocol 7, two buffers":     {far(func(f *Facts) { f.Protocol8, f.Buffers = false, 2 }), History{}, Plan{Route: Uploaded}},
		"attributes, small":           {far(smallWithAttrs), History{}, Plan{Route: Inline}},
		"attributes, small, backlog":  {far(smallWithAttrs), History{Backlog: true}, Plan{Route: Inline, AttrsFirst: true}},
		"attributes, small, refused":  {far(smallWithAttrs), History{Refused: true}, Plan{Route: Uploaded, AttrsFirst: true}},
		"attributes, medium":          {far(func(f *Facts) { f.Attrs = true }), History{}, Plan{Route: Named}},
		"attributes without any byte": {Facts{Attrs: true}, History{Backlog: true}, Plan{Route: Uploaded}},
	} {
		if got := Make(row.Facts, row.History); got != row.want {
			t.Errorf("%s: got %+v, want %+v", name, got, row.want)
		}
	}
}

func TestNext(t *testing.T) {
	const third = 40 * time.Millisecond
	for name, row := range map[string]struct {
		route   Route
		before  History
		demand  Demand
		err     error
		want    Step
		history History
	}{
		"saved":                      {Inline, History{}, Writer, nil, Step{}, History{}},
		"over quota":                 {Inline, History{}, Writer, wire.OverQuota, Step{}, History{}},
		"outcome unknown":            {Inline, History{}, Writer, wire.Unknown, Step{}, History{}},
		"a new session":              {Inline, History{}, Writer, wire.SessionExpired, Step{Again: true}, History{Rounds: 1}},
		"new locks":                  {Uploaded, History{}, Writer, wire.LocksExpired, Step{Again: true}, History{Rounds: 1}},
		"no room inline":             {Inline, History{}, Writer, wire.NeedsCopy, Step{Again: true}, History{Rounds: 1, Refused: true}},
		"no receipts":                {Named, History{}, Writer, wire.NeedsCopy, Step{Again: true}, History{Rounds: 1, Refused: true}},
		"too few copies":             {Uploaded, History{Rounds: 2}, Background, wire.NeedsCopy, Step{true, third, true}, History{Rounds: 3}},
		"the file lacks a copy":      {Inline, History{Rounds: 2}, Bystander, wire.NeedsRepair, Step{true, third, false}, History{Rounds: 3}},
		"a timer waits for no copy":  {Inline, History{}, Background, wire.NeedsRepair, Step{}, History{}},
		"a backlog":                  {Inline, History{}, Writer, metaclient.ErrBacklog, Step{Again: true}, History{Backlog: true}},
		"a second backlog":           {Inline, History{Backlog: true}, Writer, metaclient.ErrBacklog, Step{}, History{Backlog: true}},
		"the last round is the last": {Uploaded, History{Rounds: maxRounds - 1}, Writer, wire.NeedsCopy, Step{}, History{Rounds: maxRounds}},
	} {
		if step, history := Next(Plan{Route: row.route}, row.before, row.demand, row.err); step != row.want || history != row.history {
			t.Errorf("%s: got %+v and %+v, want %+v and %+v", name, step, history, row.want, row.history)
		}
	}
}

func TestJudge(t *testing.T) {
	for _, row := range []struct {
		err        wire.Kind
		began, now Demand
		want       Fate
	}{
		{wire.ReadOnly, Background, Background, Keep},
		{wire.NeedsRepair, Background, Background, Keep},
		{wire.OverQuota, Bystander, Bystander, Keep},
		{wire.Unreachable, Bystander, Bystander, Keep},
		{wire.OverQuota, Bystander, Writer, Drop},
		{wire.ReadOnly, Writer, Writer, Drop},
		{wire.Changed, Background, Writer, Repeat},
		{wire.NeedsRepair, Background, Bystander, Repeat},
		{wire.Unknown, Background, Writer, Drop},
		{wire.Unknown, Bystander, Bystander, Drop},
		{wire.SessionExpired, Background, Background, Drop},
		{wire.Overwritten, Bystander, Bystander, Drop},
	} {
		if got := Judge(row.err, row.began, row.now); got != row.want {
			t.Errorf("%+v: got %v", row, got)
		}
	}
}

func TestDelays(t *testing.T) {
	for queued, want := range map[time.Duration]time.Duration{0: 4 * time.Second, time.Second: 20 * time.Second, time.Hour: time.Minute} {
		if got := BackgroundDelay(queued); got != want {
			t.Errorf("after %v in the queue: got %v, want %v", queued, got, want)
		}
	}
	if got := RetryDelay(wire.NeedsRepair, 1000); got != BackgroundDelay(0) {
		t.Errorf("X1684: a file that lacks a copy is tried again after %v", got)
	}
	for failures, want := range map[int]time.Duration{1: time.Second, 3: 4 * time.Second, 1000: time.Minute} {
		if quota, cut := RetryDelay(wire.OverQuota, failures), RetryDelay(wire.ReadOnly, failures); quota != want || cut != time.Second {
			t.Errorf("after %d failures: got %v at a quota and %v in a cut", failures, quota, cut)
		}
	}
}

func TestACrowdsSmallSavesGoToTheStores(t *testing.T) {
	var crowd Crowd
	saves := 0
	for _, step := range []struct {
		saves int
		want  Route
	}{{1, Inline}, {crowdBegins - 1, Inline}, {crowdBegins, Named}, {crowdEnds + 1, Named}, {crowdEnds, Inline}, {crowdBegins - 1, Inline}} {
		for ; saves < step.saves; saves++ {
			crowd.Enter()
		}
		for ; saves > step.saves; saves-- {
			crowd.Leave()
		}
		f := Facts{Buffers: 1, Unsent: 1, InlineLimit: 1, BothSites: true, Crowded: crowd.Crowded()}
		if got := Make(f, History{}).Route; got != step.want {
			t.Errorf("with %d saves the route is %v", saves, got)
		}
		attrs, alone := f, f
		attrs.Attrs, alone.BothSites = true, false
		for _, other := range []Facts{attrs, alone} {
			if Make(other, History{}).Route != Inline {
				t.Errorf("%+v does not go inline", other)
			}
		}
	}
}

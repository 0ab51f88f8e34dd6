package check

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// file checks the history of one file. The plain rules come first, since they
// can name the calls at fault; the search for an order catches the rest.
func (j *judge) file(calls []*Call) {
	var changes []*Call
	saves := map[uint64]*Call{}
	for _, c := range calls {
		if c.Op == Save {
			saves[c.Value] = c
		}
		if c.Op.changes() && !c.refused() {
			changes = append(changes, c)
		}
	}
	changes = withObserved(changes, calls)
	calls = j.withoutReadingOn(calls, saves)
	found := len(j.Violations)
	for _, c := range calls {
		save := saves[c.Value]
		switch {
		case !c.answered():
		case c.Op == Remove && c.Negative:
			// A removal that found nothing has read the file as absent.
			j.fresh(c, changes)
		case c.Op != Read:
		case c.Value != 0 && (save == nil || j.before(c, save)):
			j.broke(Whole, "nobody had saved what was read: %v", c)
		case c.Partial:
			j.partial(c, save, calls)
		case c.Value != 0 && save.refused():
			j.broke(Refusal, "%v, and yet %v", save, c)
		case !j.explainsTails(c, saves, changes):
		default:
			j.fresh(c, changes)
		}
	}
	if len(j.Violations) == found {
		j.linearizable(calls, Current)
	}
}

// withObserved adds, for each save whose outcome is unknown, the confirmation that the first
// current read of it amounts to. No later answer may lack it, flagged or not.
func withObserved(changes, calls []*Call) []*Call {
	for _, c := range changes {
		if c.Op != Save || c.confirmed() {
			continue
		}
		seenBy := int64(never)
		for _, read := range calls {
			if read.Op == Read && read.current() && read.Value == c.Value {
				seenBy = min(seenBy, read.End)
			}
		}
		if seenBy != never {
			seen := *c
			seen.Errno, seen.Detail, seen.End, seen.observed = "", "", seenBy, true
			changes = append(changes, &seen)
		}
	}
	return changes
}

// partial checks a read that found the first part of a save. A mount's writer may have had
// that saved before its close, but nobody who is owed the whole may be given less, and
// what has been read once does not go back.
func (j *judge) partial(read, save *Call, calls []*Call) {
	if save == nil || !save.InPlace || save.confirmed() && save.End < j.owed(read) {
		j.broke(Whole, "%v found only part of %v", read, save)
	}
	for _, c := range calls {
		switch {
		case c.Op != Read || !c.answered() || c.Stale || read.Stale:
		case c.Value == read.Value && !c.Partial && j.before(c, read):
			j.broke(Current, "%v found only a part, after %v", read, c)
		case c.Value == 0 && !c.Absent && j.before(read, c):
			j.broke(Current, "%v, after %v had found a part", c, read)
		}
	}
}

// owed returns the time before which every confirmed change must be in a read's answer.
func (j *judge) owed(read *Call) int64 {
	if read.Stale {
		return j.horizon(read)
	}
	return read.Start - j.skew
}

// withoutReadingOn drops a last tail that a mount's reader got with a second call, from a longer
// save that replaced the file while it read. A local disk would give it that too.
func (j *judge) withoutReadingOn(calls []*Call, saves map[uint64]*Call) []*Call {
	calls = slices.Clone(calls)
	for i, c := range calls {
		if c.Op != Read || !c.InPlace || len(c.Records) == 0 {
			continue
		}
		// The later calls are another read. They found bytes beyond the first call's end, so the saves that
		// they saw were made after that call's, though not after this read.
		impossible := func(value uint64) bool {
			s := saves[value]
			return s == nil || s.refused() || j.before(c, s) || j.orderedBy(s) < j.owed(c)
		}
		if seen := len(c.Records) - c.ReadOn; c.ReadOn > 0 && seen >= 0 && !slices.ContainsFunc(c.Records[seen:], impossible) &&
			(j.changedDuring(c, calls) || j.caughtUpDuring(c, c.Records[seen:], saves)) {
			first := *c
			first.Records = c.Records[:seen]
			calls[i] = &first
			continue
		}
		last := len(c.Records) - 1
		head, tail := saves[c.Value], saves[c.Records[last]]
		// Only where the head cannot have been written over the tail, which explainsTails judges.
		if head != nil && tail != nil && !tail.refused() && !j.before(c, tail) && j.orderedBy(tail) >= c.Start &&
			(j.before(head, tail) || !head.InPlace && !j.shownToFollow(head, tail, calls)) {
			first := *c
			first.Records = c.Records[:last]
			calls[i] = &first
		}
	}
	return calls
}

// changedDuring reports whether some save may have been made while a read was under way.
func (j *judge) changedDuring(read *Call, calls []*Call) bool {
	return slices.ContainsFunc(calls, func(c *Call) bool {
		return c.Op == Save && !c.refused() && !j.before(read, c) && j.orderedBy(c) >= read.Start
	})
}

// caughtUpDuring reports whether some saves may have reached a flagged read's site while the read was under way.
// They were made earlier, at the other site, but none before the save that the read's first call saw.
func (j *judge) caughtUpDuring(read *Call, values []uint64, saves map[uint64]*Call) bool {
	head := saves[read.Value]
	return read.Stale && head != nil && !slices.ContainsFunc(values, func(v uint64) bool { return j.before(saves[v], head) })
}

// shownToFollow reports whether one save was begun, or read, after another had been confirmed or read.
func (j *judge) shownToFollow(later, earlier *Call, calls []*Call) bool {
	madeBy := j.orderedBy(earlier)
	for _, c := range calls {
		if c.Op == Read && c.current() && c.Value == earlier.Value {
			madeBy = min(madeBy, c.End+j.skew)
		}
	}
	return madeBy < later.Start || slices.ContainsFunc(calls, func(c *Call) bool {
		return c.Op == Read && c.current() && c.Value == later.Value && madeBy < c.Start
	})
}

// explainsTails checks that each save whose end a read saw had been made, and that the one
// before it in the file was written in place, at a time when the other could have been there.
func (j *judge) explainsTails(read *Call, saves map[uint64]*Call, changes []*Call) bool {
	over := saves[read.Value]
	for _, value := range read.Records {
		under := saves[value]
		if under == nil || over == nil || under.refused() || !over.InPlace || j.orderedBy(over) < under.Start ||
			j.before(read, under) || j.emptiedBetween(under, over, changes) {
			j.broke(Whole, "%v, which %v cannot have left", read, over)
			return false
		}
		over = under
	}
	return true
}

// emptiedBetween reports whether a truncation surely came after one save and before another.
func (j *judge) emptiedBetween(first, second *Call, changes []*Call) bool {
	return slices.ContainsFunc(changes, func(c *Call) bool {
		precedes := j.before(c, second) || c.Client == second.Client && c.End <= second.Start
		return c.Op == Empty && c.confirmed() && j.orderedBy(first) < c.Start && precedes
	})
}

// fresh checks that what a read saw had not been replaced long before.
func (j *judge) fresh(read *Call, changes []*Call) {
	limit, promise := j.owed(read), Current
	if read.Stale || read.Audit {
		promise = Durable
	}
	madeBy := int64(0) // any change that began after this has replaced the state read
	for _, c := range changes {
		if c.Value != read.Value || c.observed || j.before(read, c) || c.Op == Empty && (read.Absent || read.Op == Remove) {
			continue
		}
		madeBy = max(madeBy, j.orderedBy(c))
	}
	for _, c := range changes {
		if c.confirmed() && c.Value != read.Value && madeBy < c.Start && c.End < limit {
			j.broke(promise, "%v, after %v", read, c)
			return
		}
	}
}

// held is the state of a file or a name.
type held struct {
	value  uint64 // a Call.Value, or 1 for a name that exists
	tails  string // the longer saves whose ends show after it, each as its value and size
	size   int    // of the save that has that value
	newest int64  // when the last to begin, of the changes so far, began
}

const layerBytes = 16

// under returns the tails of the file once a save of some size has been written over it.
func (h held) under(size int) string {
	layers := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.value), uint64(h.size))) + h.tails
	for layers != "" && binary.BigEndian.Uint64([]byte(layers[8:])) <= uint64(size) {
		layers = layers[layerBytes:]
	}
	return layers
}

func (h held) showsTails(values []uint64) bool {
	if len(h.tails) != layerBytes*len(values) {
		return false
	}
	for i, value := range values {
		if binary.BigEndian.Uint64([]byte(h.tails[i*layerBytes:])) != value {
			return false
		}
	}
	return true
}

// register is the model of a file or a name. A call whose outcome is unknown can take
// effect at any time, until a change that began after its error has.
func (j *judge) register() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return held{} },
		Step: func(state, input, _ any) (bool, any) {
			h, c := state.(held), input.(*Call)
			fits, value := h.value == c.Value && h.showsTails(c.Records), c.Value
			switch c.Op {
			case Save, Empty, Chmod:
				fits = true
			case Make:
				fits, value = c.Negative == (h.value != 0), 1
			case Remove, Unmake:
				fits, value = c.Negative == (h.value == 0), 0
			}
			switch {
			case !c.Op.changes() || c.Negative:
				return fits, h
			case !c.answered() && (!fits || j.orderedBy(c) < h.newest):
				return true, h
			}
			next := held{value: value, size: c.Size, newest: max(h.newest, c.Start)}
			if c.InPlace {
				next.tails = h.under(c.Size)
			}
			return fits, next
		},
	}
}

// linearizable looks for one order of the calls that explains all their results.
func (j *judge) linearizable(calls []*Call, promise Promise) {
	seen := map[uint64]bool{}
	removed := false
	for _, c := range calls {
		seen[c.Value] = seen[c.Value] || c.Op == Read && c.current()
		for _, value := range c.Records {
			seen[value] = true
		}
		removed = removed || c.Op == Remove
	}
	var operations []porcupine.Operation
	lastChange := &Call{}
	for _, c := range calls {
		end := c.End + j.skew
		switch {
		case c.current():
		case c.answered() || c.refused() || !c.Op.changes():
			continue
		case c.Op == Save && !seen[c.Value] && !removed:
			continue // it explains nothing, and would double the search
		case c.Op == Chmod && !lastChange.answered() && lastChange.Value == c.Value:
			continue // its keeper has tried again, and the first try explains as much
		default:
			end = j.supersededBy(c, calls)
		}
		if c.Op.changes() {
			lastChange = c
		}
		operations = append(operations, porcupine.Operation{Input: c, Call: c.Start, Return: end})
	}
	if len(operations) < 2 && !slices.ContainsFunc(calls, func(c *Call) bool { return c.Op != Save }) {
		return
	}
	model, steps := j.register(), 0
	step := model.Step
	spent := func() bool { return j.SearchSteps > 0 && steps > j.SearchSteps }
	model.Step = func(state, input, output any) (bool, any) {
		if steps++; spent() {
			return false, state
		}
		return step(state, input, output)
	}
	result := porcupine.CheckOperationsTimeout(model, operations, patience)
	if spent() {
		result = porcupine.Unknown
	}
	switch result {
	case porcupine.Illegal:
		j.broke(promise, "no order explains the %d calls on %s; the trouble is near %v", len(operations), calls[0].Path, j.stuckAt(operations))
	case porcupine.Unknown:
		j.broke(promise, "the %d calls on %s overlap too much to be judged; use fewer workers", len(operations), calls[0].Path)
	}
}

// supersededBy returns the time by which a change whose outcome is unknown can no longer take
// effect. The register says the same, but without this the search would try each later place.
func (j *judge) supersededBy(c *Call, calls []*Call) int64 {
	end := int64(math.MaxInt64)
	for _, later := range calls {
		if later.current() && later.confirmed() && j.orderedBy(c) < later.Start {
			end = min(end, later.End+j.skew)
		}
	}
	return end
}

// stuckAt returns the first call to end, of those that the best order left out.
func (j *judge) stuckAt(operations []porcupine.Operation) *Call {
	_, info := porcupine.CheckOperationsVerbose(j.register(), operations, patience)
	var best []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(best) {
			best = order
		}
	}
	first := porcupine.Operation{Return: math.MaxInt64, Input: operations[0].Input}
	for i, o := range operations {
		if o.Return < first.Return && !slices.Contains(best, i) {
			first = o
		}
	}
	return first.Input.(*Call)
}

// log checks that appends form one sequence, which every reader sees a start of.
func (j *judge) log(calls []*Call) {
	appends := map[uint64]*Call{}
	longest := &Call{}
	for _, c := range calls {
		if c.Op == Append {
			appends[c.Value] = c
		} else if c.current() && len(c.Records) > len(longest.Records) {
			longest = c
		}
	}
	var prior []*Call // earlier reads
	for _, c := range calls {
		if c.Op != ReadLog || !c.answered() || !j.logRead(c, appends) || c.Stale {
			continue
		}
		if !slices.Equal(c.Records, longest.Records[:len(c.Records)]) {
			j.broke(Current, "two histories of one log: %v, and %v", c, longest)
		}
		if i := slices.IndexFunc(prior, func(p *Call) bool { return j.before(p, c) && len(p.Records) > len(c.Records) }); i >= 0 {
			j.broke(Current, "%v, after %v", c, prior[i])
		}
		prior = append(prior, c)
	}
}

// logRead checks one reading of a log against the appends.
func (j *judge) logRead(read *Call, appends map[uint64]*Call) (ok bool) {
	has := make(map[uint64]bool, len(read.Records))
	latest := &Call{} // of the appends so far, the last to start
	for _, value := range read.Records {
		switch c := appends[value]; {
		case c == nil || j.before(read, c):
			j.broke(Whole, "nobody had appended %d: %v", value, read)
		case has[value]:
			j.broke(Once, "%v is twice in %v", c, read)
		case c.refused():
			j.broke(Refusal, "%v, and yet it is in %v", c, read)
		case j.orderedBy(c) < latest.Start:
			j.broke(Once, "%v comes after %v in %v", c, latest, read)
		default:
			if has[value] = true; c.Start > latest.Start {
				latest = c
			}
			continue
		}
		return false
	}
	limit, promise := j.owed(read), Current
	if read.Stale || read.Audit {
		promise = Durable
	}
	for value, c := range appends {
		if c.confirmed() && c.End < limit && !has[value] {
			j.broke(promise, "%v lacks %v", read, c)
			return false
		}
	}
	return true
}

// counter checks that no two holders of a lock wrote the same number, and that
// the numbers rise with time.
func (j *judge) counter(calls []*Call) {
	calls = slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.confirmed() })
	slices.SortStableFunc(calls, func(a, b *Call) int { return int(int64(a.Value - b.Value)) })
	for i := 1; i < len(calls); i++ {
		if calls[i].Value == calls[i-1].Value || j.before(calls[i], calls[i-1]) {
			j.broke(Exclusion, "%v, and %v", calls[i-1], calls[i])
		}
	}
}

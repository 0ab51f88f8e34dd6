package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// A mount overwrites a file in two changes: it truncates, and then saves. Over a limit the second
// would be refused, and leave the file empty. So what is cut off there may be put back.

const (
	overwriteLasts = int64(24 * time.Hour)
	maxCuts        = 1024 // of one subject; the oldest is forgotten
	// cutsKind is added to a subject's kind, which puts the key where release 0.1.0 does not look.
	cutsKind = 0x80
)

// A Resize is a save's effect on the bytes that one file counts for.
type Resize struct {
	Ino, Session uint64
	From, To     int64
}

type cut struct {
	ino, session uint64
	had, at      int64
}

// cuts are the recent truncations of a subject that was over a limit.
type cuts struct {
	list []cut
	// ceiling is what it used before them. Without that, it could fill the room with other files, and then refill these.
	ceiling int64
}

func (s Subject) cutsKey() []byte { return Subject{s.Kind + cutsKind, s.ID}.key(accountTable) }

func loadCuts(get func([]byte) ([]byte, bool), s Subject, now int64) (c cuts, err error) {
	value, ok := get(s.cutsKey())
	if !ok {
		return c, nil
	}
	r := codec.NewReader(value)
	ceiling := r.Int()
	for r.More() {
		if one := (cut{r.Uint(), r.Uint(), r.Int(), r.Int()}); now-one.at < overwriteLasts {
			c = cuts{append(c.list, one), ceiling}
		}
	}
	return c, r.Close("truncations")
}

func (c cuts) encode() []byte {
	w := codec.NewWriter(32).Int(c.ceiling)
	for _, one := range c.list {
		w = w.Uint(one.ino).Uint(one.session).Int(one.had).Int(one.at)
	}
	return w
}

func (c cuts) find(z Resize) int {
	return slices.IndexFunc(c.list, func(one cut) bool { return one.ino == z.Ino && one.session == z.Session })
}

// note records a truncation by a subject that used so much before it, if that may be needed to undo it.
func (z Resize) note(tx kv.Txn, s Subject, l Limit, used, now int64) error {
	limit := l.hardened().Hard
	if z.To >= z.From || limit == 0 {
		return nil
	}
	c, err := loadCuts(tx.Get, s, now)
	if err != nil || used <= limit && len(c.list) == 0 {
		return err
	}
	if used <= limit { // it ends with those before it, or they would keep each other alive
		now = c.list[len(c.list)-1].at
	}
	had := z.From
	if i := c.find(z); i >= 0 {
		had = max(had, c.list[i].had)
		c.list = slices.Delete(c.list, i, i+1)
	}
	c.list = append(c.list[max(len(c.list)+1-maxCuts, 0):], cut{z.Ino, z.Session, had, now})
	c.ceiling = max(c.ceiling, used)
	tx.Put(s.cutsKey(), c.encode())
	return nil
}

// admit is Account.admit, for a change that may only put back what a truncation took.
func (z Resize) admit(get func([]byte) ([]byte, bool), a *Account, s Subject, l Limits, more Usage, now int64) error {
	refusal := a.admit(s, l, more, now)
	if refusal == nil || z.To <= z.From {
		return refusal
	}
	c, err := loadCuts(get, s, now)
	if i := c.find(z); err != nil || i < 0 || z.To > c.list[i].had || more.Bytes > min(z.To-z.From, c.ceiling-a.Bytes) {
		return cmp.Or(err, refusal)
	}
	more.Bytes = 0
	return a.admit(s, l, more, now)
}

package namespace

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// The primary that notes an absence may not be the one that dated the first changes in it:
//
//  1. The primary's clock is an hour wrong. It dates a save, and sends the record to the other site.
//  2. The primary's site is cut off before it learns of the commit, and goes on showing the old file.
//  3. The other site takes over, confirms the save, and notes an absence by its own clock. The save's date is outside that.
//
// So a change whose date is far from the steady clock, which all primaries share, stores that date in its own
// record. An absence takes in the dates that are stored. A grid whose clocks are right stores none.

// misdatedBy is well within absenceLead and absenceHorizon, which allow for smaller errors.
const misdatedBy = int64(10 * time.Second)

var misdatedKey = kv.AbsenceTable.Key(1)

// A dateSpan is from one date to another. The zero value has none.
type dateSpan struct{ earliest, latest int64 }

func (s dateSpan) with(t dateSpan) dateSpan {
	if s == (dateSpan{}) || t == (dateSpan{}) {
		return cmp.Or(s, t)
	}
	return dateSpan{min(s.earliest, t.earliest), max(s.latest, t.latest)}
}

// misdated are the dates that wrong clocks have given since a primary last noted that the grid was whole, and in the time before that.
type misdated struct{ recent, older dateSpan }

func loadMisdated(r kv.Reader) (misdated, error) {
	value, ok := r.Get(misdatedKey)
	if !ok {
		return misdated{}, nil
	}
	fields := codec.NewReader(value)
	m := misdated{dateSpan{fields.Int(), fields.Int()}, dateSpan{fields.Int(), fields.Int()}}
	return m, fields.Close("dates of wrong clocks")
}

func (m misdated) replace(tx kv.Txn, next misdated) {
	switch next {
	case m:
	case misdated{}:
		tx.Delete(misdatedKey)
	default:
		tx.Put(misdatedKey, codec.NewWriter(40).Int(next.recent.earliest).Int(next.recent.latest).Int(next.older.earliest).Int(next.older.latest))
	}
}

// noteDate is for every change that succeeds.
func (c *call) noteDate() error {
	if max(c.env.GrantSkew, -c.env.GrantSkew) < misdatedBy {
		return nil
	}
	m, err := loadMisdated(c.r)
	if now := c.env.Now; err == nil && (now < m.recent.earliest || now > m.recent.latest) {
		m.replace(c.tx, misdated{m.recent.with(dateSpan{now, now + misdatedBy}), m.older})
	}
	return err
}

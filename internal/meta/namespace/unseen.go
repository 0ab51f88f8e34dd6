package namespace

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Most of a safety net was deleted on purpose, and so gives way to saves. But if a client has had flagged answers, and any then
// destroys a file that changed in an absence, nobody may have seen that file. The net keeps it though room runs short, or it passes the quota.
// See journal/413-what-the-net-does-not-give-up.md.

const (
	// unseenGap joins the removals of one command into one span.
	unseenGap = int64(10 * time.Second)
	maxUnseen = 64
)

// unseenSpans are the times at which a net took such files, oldest first. A net's keys are in order of time.
type unseenSpans []unseenSpan

type unseenSpan struct {
	dateSpan
	// took leaves out what else the net took in that time, and any bytes that were saved after the absence.
	// So it was all within its owner's quota when the absence ended, and is no way round that.
	took quota.Usage
}

// tookKey has each span's usage, in the same order. A span that it lacks took nothing.
func tookKey(uid uint32) []byte { return kv.UnseenTable.Key(uint64(uid), 0) }

func loadUnseen(r kv.Reader, uid uint32) (spans unseenSpans) {
	value, _ := r.Get(kv.UnseenTable.Key(uint64(uid)))
	usages, _ := r.Get(tookKey(uid))
	for fields, took := codec.NewReader(value), codec.NewReader(usages); fields.More(); {
		spans = append(spans, unseenSpan{dateSpan{fields.Int(), fields.Int()}, quota.Usage{Bytes: took.Int(), Files: took.Int()}})
	}
	return spans
}

// holdIfUnseen is for a file that is being destroyed, and kept. The part at stake has existed since the given time.
func (c *call) holdIfUnseen(n *inode, since int64) error {
	if !c.misled || c.shadow != nil {
		return nil
	}
	// While an absence lasts, scratch files could fill the site that is left.
	absences, err := loadAbsences(c.r)
	missed := func(a absence) bool {
		return a.until != ongoing && since <= max(a.until, a.dated) && (max(n.ctime, n.stamps.saved) >= a.from || c.movedDuring(a, n))
	}
	if err != nil || !slices.ContainsFunc(absences, missed) {
		return err
	}
	now := c.keptFrom()
	expired := DueBefore(c.r, c.env.Now, 2*quota.SafetyNetTime)
	spans := slices.DeleteFunc(loadUnseen(c.r, n.uid), func(s unseenSpan) bool { return s.latest < expired })
	added := unseenSpan{dateSpan{now, now}, quota.Usage{Files: 1}}
	if slices.ContainsFunc(absences, func(a absence) bool { return missed(a) && n.stamps.saved <= max(a.until, a.dated) }) {
		added.took.Bytes = int64(n.contents.Stored)
	}
	for last := len(spans) - 1; last >= 0 && (last+1 >= maxUnseen || spans[last].latest+unseenGap >= added.earliest); last-- {
		added.took.Bytes += spans[last].took.Bytes
		added.took.Files += spans[last].took.Files
		added.dateSpan, spans = added.with(spans[last].dateSpan), spans[:last]
	}
	w, took := codec.NewWriter(20*(len(spans)+1)), codec.NewWriter(20*(len(spans)+1))
	for _, s := range append(spans, added) {
		w, took = w.Int(s.earliest).Int(s.latest), took.Int(s.took.Bytes).Int(s.took.Files)
	}
	c.tx.Put(kv.UnseenTable.Key(uint64(n.uid)), w)
	c.tx.Put(tookKey(n.uid), took)
	return nil
}

// movedDuring reports whether a directory above a file got its name in an absence.
func (c *call) movedDuring(a absence, n *inode) bool {
	for climbed := 0; n.parent != wire.RootIno && climbed < pathCacheDepth; climbed++ {
		dir, err := loadInode(c.r, n.parent)
		if err != nil {
			return false
		}
		if n = dir; a.from <= n.stamps.named && n.stamps.named <= max(a.until, a.dated) {
			return true
		}
	}
	return false
}

// besides returns what a net holds apart from what nobody may have seen. Each such file has a record too.
func (spans unseenSpans) besides(net quota.Usage) quota.Usage {
	for _, s := range spans {
		s.took.Records = s.took.Files
		net = net.Less(s.took)
	}
	return net
}

func (spans unseenSpans) has(item caught) bool {
	return slices.ContainsFunc(spans, func(s unseenSpan) bool { return s.earliest <= item.keptFrom && item.keptFrom <= s.latest })
}

// scanAround visits a net's keys in one table, apart from those in the spans.
func (spans unseenSpans) scanAround(r kv.Reader, table byte, net uint64, visit func(key []byte) bool) {
	at := func(date int64) []byte { return key(table, net, binary.BigEndian.AppendUint64(nil, uint64(date))) }
	from, more := key(table, net, nil), true
	scanTo := func(end []byte) {
		if more {
			r.Scan(from, end, func(key, _ []byte) bool { more = visit(key); return more })
		}
	}
	for _, s := range spans {
		scanTo(at(s.earliest))
		from = at(s.latest + 1)
	}
	scanTo(key(table, net+1, nil))
}

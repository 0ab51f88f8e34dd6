package files

import "github.com/twinfs/twinfs/internal/base/ranges"

// A writer asks ahead for this many times what it has written to its pattern, up to these limits.
const (
	aheadFactor    = 8
	maxAheadBytes  = 1 << 30
	maxAheadBlocks = 1024
)

// A pattern foresees a handle's writes, so that it need not ask for a lease on each. It sees
// them as blocks, each written from start to end, at a steady stride.
type pattern struct {
	block   ranges.Range // the one being written
	several bool         // it has had more than one write
	length  uint64       // of the block before
	stride  int64        // from that block's start to this one's
	repeats uint64       // how often both have come again
}

// after returns the pattern once a range has been written.
func (p pattern) after(w ranges.Range) pattern {
	if w.From == p.block.To && p.block.To > p.block.From {
		p.block.To, p.several = w.To, true
		return p
	}
	next := pattern{block: w, length: p.block.To - p.block.From, stride: int64(w.From - p.block.From)}
	if next.length > 0 && next.length == p.length && next.stride == p.stride {
		next.repeats = p.repeats + 1
	}
	return next
}

// ahead returns the ranges that are likely to be written next. A wrong guess costs a recall.
func (p pattern) ahead() ranges.Set {
	written := p.block.To - p.block.From
	switch {
	case p.repeats > 0 && written <= p.length:
		var blocks []ranges.Range
		for i, at := uint64(0), int64(p.block.From); i <= min(aheadFactor*p.repeats, maxAheadBlocks) && at >= 0; i, at = i+1, at+p.stride {
			blocks = append(blocks, ranges.Of(uint64(at), p.length))
		}
		return ranges.New(blocks...)
	case !p.several:
		return nil
	case written <= p.length:
		return ranges.New(ranges.Of(p.block.From, p.length))
	}
	return ranges.New(ranges.Of(p.block.To, aheadFactor*min(written, maxAheadBytes/aheadFactor)))
}

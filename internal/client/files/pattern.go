package files

import "github.com/twinfs/twinfs/internal/base/ranges"

// A writer asks ahead for this many times what it has written to its pattern, up to these limits.
// A file's writers on one mount share its lease, and so share maxAheadBlocks: a lease that is full must be saved.
const (
	aheadFactor    = 8
	maxAheadBytes  = 1 << 30
	maxAheadBlocks = 1024
)

// A pattern foresees a handle's writes, so that it need not ask for a lease on each. It sees them as blocks, each written from
// start to end. Equal blocks at a steady stride are a run, and equal runs may come at a stride of their own, as the planes of an array do.
type pattern struct {
	block   ranges.Range // the one being written
	several bool         // it has had more than one write

	run     run    // of the blocks before it
	runFrom uint64 // where that began

	last  run    // the whole of the run before
	leap  int64  // from its start to runFrom
	leaps uint64 // how often both have come again
}

type run struct {
	length uint64
	stride int64
	count  uint64
}

// after returns the pattern once a range has been written.
func (p pattern) after(w ranges.Range) pattern {
	if w.From == p.block.To && p.block.To > p.block.From {
		p.block.To, p.several = w.To, true
		return p
	}
	step := run{length: p.block.To - p.block.From, stride: int64(w.From - p.block.From), count: p.run.count + 1}
	switch {
	case step.length == 0:
	case step.length == p.run.length && step.stride == p.run.stride:
		p.run = step
	case step.length == p.run.length && p.run.count > 1:
		ended, leap := run{step.length, p.run.stride, step.count}, int64(w.From-p.runFrom)
		if p.leaps++; ended != p.last || leap != p.leap {
			p.leaps = 0
		}
		p.last, p.leap, p.run, p.runFrom = ended, leap, run{ended.length, ended.stride, 0}, w.From
	default:
		step.count = 1
		p = pattern{run: step, runFrom: p.block.From}
	}
	p.block, p.several = w, false
	return p
}

// ahead returns the ranges that are likely to be written next, by one of some writers. A wrong guess costs a recall.
func (p pattern) ahead(writers int) ranges.Set {
	written, most := p.block.To-p.block.From, uint64(maxAheadBlocks/max(writers, 1))
	switch fits := written <= p.run.length; {
	case fits && p.run.count < p.last.count:
		return p.blocks(min(p.last.count*(1+aheadFactor*p.leaps)-p.run.count-1, most), p.last.count)
	case fits && p.run.count > 1:
		return p.blocks(min(aheadFactor*(p.run.count-1), most), ranges.End)
	case !p.several:
		return nil
	case fits:
		return ranges.New(ranges.Of(p.block.From, p.run.length))
	}
	return ranges.New(ranges.Of(p.block.To, aheadFactor*min(written, maxAheadBytes/aheadFactor)))
}

// blocks returns the present block and some more, in runs of the given count.
func (p pattern) blocks(more, perRun uint64) ranges.Set {
	var blocks []ranges.Range
	for i := p.run.count; i <= p.run.count+more; i++ {
		if at := int64(p.runFrom) + int64(i/perRun)*p.leap + int64(i%perRun)*p.run.stride; at >= 0 {
			blocks = append(blocks, ranges.Of(uint64(at), p.run.length))
		}
	}
	return ranges.New(blocks...)
}

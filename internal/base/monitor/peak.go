package monitor

import "time"

// peakSpan is the least time for which a Peak remembers a value. It is longer than
// the usual interval between scrapes, so that none is missed.
const peakSpan = time.Minute

// A Peak is the greatest of recent durations: it keeps each for one to two minutes.
// Times are from any monotonic clock. It is for one caller at a time.
type Peak struct {
	span           int64
	current, prior time.Duration
}

// Note records a value, and returns the peak.
func (p *Peak) Note(now, value time.Duration) time.Duration {
	switch span := int64(now / peakSpan); span {
	case p.span:
	case p.span + 1:
		*p = Peak{span: span, prior: p.current}
	default:
		*p = Peak{span: span}
	}
	p.current = max(p.current, value)
	return max(p.current, p.prior)
}

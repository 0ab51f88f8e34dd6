package kv

import "context"

// Until returns a reader whose scans stop once ctx has ended, so that a long walk
// over r stops soon. Its owner must then throw the answer away.
func Until(ctx context.Context, r Reader) Reader { return until{r, ctx} }

type until struct {
	Reader
	ctx context.Context
}

func (u until) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	u.Reader.Scan(lo, hi, func(key, value []byte) bool { return u.ctx.Err() == nil && visit(key, value) })
}

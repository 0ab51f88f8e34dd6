package transport

import "context"

type dialerKey struct{}

// WithDialer returns a context in which the public client connects through d. It is
// how this module's own programs hand over a credential that has no file.
func WithDialer(ctx context.Context, d *Dialer) context.Context {
	return context.WithValue(ctx, dialerKey{}, d)
}

// DialerFrom returns what WithDialer put in a context, or nil.
func DialerFrom(ctx context.Context) *Dialer {
	d, _ := ctx.Value(dialerKey{}).(*Dialer)
	return d
}

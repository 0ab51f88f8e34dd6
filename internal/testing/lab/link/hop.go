package link

// A lastHop is the stretch of the network that only one address's connections cross, in each direction.
type lastHop struct{ in, out path }

func (l *Link) lastHop(address string) *lastHop {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hops[address] == nil {
		l.hops[address] = new(lastHop)
	}
	return l.hops[address]
}

// SetLastHop adds a delay and a cap to the connections that are relayed to an address, those that are open too.
func (l *Link) SetLastHop(address string, c Conditions) {
	hop := l.lastHop(address)
	hop.in.set(c)
	hop.out.set(c)
}

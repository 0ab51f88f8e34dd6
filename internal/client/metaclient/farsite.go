package metaclient

// IsAtFarSite reports whether this client is at the site that lacks the primary, and not at a centre.
func (r *Router) IsAtFarSite() (is bool) {
	r.dispatcher.withServers(func(s *serverSet) {
		if primary := s.writablePrimary(); primary != nil && !primary.near {
			for _, l := range s.conns {
				is = is || l.near && l.roundTrip > 0 && !l.isRemote()
			}
		}
	})
	return is
}

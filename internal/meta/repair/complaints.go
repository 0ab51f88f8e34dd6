package repair

import (
	"sync"

	"golang.org/x/time/rate"
)

// Each kind of warning may be logged this often at once, and after that once a second.
const complaintBurst = 100

// complaints keeps a fault that touches a million copies from filling the log.
type complaints struct {
	mu    sync.Mutex
	kinds map[string]*complaint
}

type complaint struct {
	allowance *rate.Limiter
	unlogged  int
}

// complain logs a warning, unless there have been too many of its kind. The next
// one that is logged says how many were not. Kinds are constants.
func (r *Repairer) complain(kind, message string, args ...any) {
	if unlogged, ok := r.complaints.admit(kind); ok {
		if unlogged > 0 {
			args = append(args, "others_not_logged", unlogged)
		}
		r.log.Warn(message, args...)
	}
}

func (all *complaints) admit(kind string) (unlogged int, ok bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.kinds == nil {
		all.kinds = map[string]*complaint{}
	}
	c := all.kinds[kind]
	if c == nil {
		c = &complaint{allowance: rate.NewLimiter(1, complaintBurst)}
		all.kinds[kind] = c
	}
	if !c.allowance.Allow() {
		c.unlogged++
		return 0, false
	}
	unlogged, c.unlogged = c.unlogged, 0
	return unlogged, true
}

package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/wire"
)

// vacancyLife bounds the time between the two requests of one open.
const vacancyLife = 100 * time.Millisecond

// A vacancy is a server's word that a caller may create a name. The kernel looks a
// name up just before it creates it, holding the directory's lock across both. So
// one for each directory is enough, and the creation needs no request of its own.
type vacancy struct {
	*wire.Vacancy
	name string
	to   fuse.Caller
	at   time.Time
}

func (c *call) noteVacancy(dir *node, name string, reply *wire.Reply) {
	if reply.GetVacancy() != nil && !reply.Stale {
		dir.vacancy.Store(&vacancy{reply.Vacancy, name, c.from, time.Now()})
	} else if v := dir.vacancy.Load(); v != nil && v.name == name {
		dir.vacancy.CompareAndSwap(v, nil)
	}
}

// takeVacancy returns what the look-up before this call found, or nil.
func (c *call) takeVacancy(dir *node, name string) *wire.Vacancy {
	v := dir.vacancy.Swap(nil)
	if v == nil || v.name != name || v.to != c.from || time.Since(v.at) > vacancyLife {
		return nil
	}
	return v.Vacancy
}

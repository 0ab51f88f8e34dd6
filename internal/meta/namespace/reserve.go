package namespace

import (
	"bytes"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// reservationLife outlasts a failover between a reservation and its creation.
	reservationLife = 5 * time.Second
	// briefReservation outlasts a round trip.
	briefReservation = 250 * time.Millisecond
	maxReservations  = 16 // in one directory; one more must wait
)

// A reservation keeps a free name for a session that is about to create a file,
// and could not cope with finding the name taken. It is kept in its
// directory's activity, which every giving of a name reads anyway.
type reservation struct {
	name    []byte
	session uint64
	made    int64
}

// over is true too if the clock has been stepped back.
func (r reservation) over(now int64) bool {
	return time.Duration(now-r.made).Abs() >= reservationLife
}

func (c *call) reserve(op *wire.Reserve) (result, error) {
	p, err := c.find(op.GetDir(), op.GetName())
	if err != nil {
		return result{}, err
	}
	if p.file != nil {
		return result{file: p.file, show: showAttr}, nil
	}
	if err := c.require(p.dir, mayWrite|mayExec); err != nil {
		return result{}, err
	}
	a, err := loadActivityToChange(c.tx, p.dir.ino, p.dir.imaging.stamp, p.dir.ownKeepers(c.tx, nil))
	if err != nil {
		return result{}, err
	}
	if !a.present { // a reservation does not change the directory's times
		a.revision = p.dir.revision - 1
	}
	if err := c.takeReserved(&a, p.name); err != nil {
		return result{}, err
	}
	if len(a.reserved) >= maxReservations { // each has been promised, and will soon be used or over
		return result{}, wire.Reserved
	}
	made := c.env.Now
	if op.Brief {
		made -= int64(reservationLife - briefReservation)
	}
	a.reserved = append(a.reserved, reservation{p.name, c.session, made})
	a.store(c.tx, p.dir.ino)
	return result{}, nil
}

// takeReserved lets the caller use a name, unless that is kept for another session. It
// drops the reservations that are over, and the caller's own of the name.
func (c *call) takeReserved(a *activity, name []byte) error {
	a.reserved = slices.DeleteFunc(a.reserved, func(r reservation) bool {
		return r.over(c.env.Now) || r.session == c.session && bytes.Equal(r.name, name)
	})
	if slices.ContainsFunc(a.reserved, func(r reservation) bool { return bytes.Equal(r.name, name) }) {
		return wire.Reserved
	}
	return nil
}

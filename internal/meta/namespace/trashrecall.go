package namespace

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A listing of the trash must show the removals that have been written behind, but it names only a directory
// above them. So a delegation records its projects, and a listing begins with pages that show nothing and
// recall those delegations, one each. See journal/105-write-behind.md.

// maxDelegatedProjects bounds a delegation's record. Its holder is strict in any further project.
const maxDelegatedProjects = 64

// delegatedProjects are those in which a delegation has been given a directory.
type delegatedProjects []uint64

func decodeDelegatedProjects(value []byte) (p delegatedProjects) {
	for ; len(value) >= 8; value = value[8:] {
		p = append(p, binary.BigEndian.Uint64(value))
	}
	return p
}

func (p *delegatedProjects) encode() (value []byte) {
	for _, project := range *p {
		value = binary.BigEndian.AppendUint64(value, project)
	}
	return value
}

func (p *delegatedProjects) lacks(project uint64) bool {
	return project != 0 && !slices.Contains(*p, project)
}

func (p *delegatedProjects) hasRoomFor(project uint64) bool {
	return len(*p) < maxDelegatedProjects || !p.lacks(project)
}

func (p *delegatedProjects) add(project uint64) {
	if p.lacks(project) {
		*p = append(*p, project)
	}
}

// A recallCursor is the next delegation to look at. A session's are taken from the highest number
// down, so that a listing does not chase the new ones of a holder that keeps working.
type recallCursor struct{ session, id uint64 }

// recallCursorSize tells it from a cursor in the trash itself, which is longer.
const recallCursorSize = 16

func (at recallCursor) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, at.session), at.id)
}

func decodeRecallCursor(from []byte) recallCursor {
	if len(from) != recallCursorSize {
		return recallCursor{0, math.MaxUint64}
	}
	return recallCursor{binary.BigEndian.Uint64(from), binary.BigEndian.Uint64(from[8:])}
}

// recallForTrash is recallIn, for the projects whose trash is listed.
func (c *call) recallForTrash(from []byte, places *pathCache, isListed func(project uint64) bool) (next []byte, err error) {
	return c.recallIn(from, places, func(project uint64) bool {
		a, damaged := quota.Load(c.r.Peek, quota.Project(project)) // a change of settings recalls every delegation
		return (damaged != nil || a.Trash) && isListed(project)
	})
}

// recallIn fails with Held if the delegation at the cursor is in a project that is wanted.
// Otherwise it returns the cursor for the next page, or nil if no delegation is left.
func (c *call) recallIn(from []byte, places *pathCache, isWanted func(project uint64) bool) (next []byte, err error) {
	if c.ignoreHolds {
		return nil, nil
	}
	start := decodeRecallCursor(from)
	for at := start; ; at = (recallCursor{at.session + 1, math.MaxUint64}) {
		session, ids, projects := c.delegationsFrom(at.session)
		if len(ids) == 0 {
			return nil, nil
		}
		for i, id := range slices.Backward(ids) {
			switch here := (recallCursor{session, id}); {
			case session == at.session && id > at.id:
			case id == c.delegation: // the listing follows its changes
			case here != start && places.spent():
				return here.encode(), nil
			case !slices.ContainsFunc(projects[i], isWanted):
			case here != start:
				return here.encode(), nil
			default:
				c.reply.Recall = &wire.EndDelegation{Id: id, Signature: c.signature(id)}
				return nil, wire.Held
			}
		}
		at.session = session
	}
}

// delegationsFrom returns the delegations of the first session that has any, from a number on.
func (c *call) delegationsFrom(first uint64) (session uint64, ids []uint64, projects []delegatedProjects) {
	c.r.Scan(key(delegationTable, first, nil), []byte{delegationTable + 1}, func(k, value []byte) bool {
		if len(ids) > 0 && idOf(k) != session {
			return false
		}
		if len(k) == keyHead+8 {
			session, ids = idOf(k), append(ids, binary.BigEndian.Uint64(k[keyHead:]))
			projects = append(projects, decodeDelegatedProjects(value))
		}
		return true
	})
	return session, ids, projects
}

package wire

import "time"

const (
	// MaxSurveyParts bounds the parts in one FreezeSurvey.
	MaxSurveyParts = 64
	// ThawedKept is how long a thawed tree's snapshot stays, unless the thaw says otherwise, and MaxThawedKept the most that it may say.
	ThawedKept, MaxThawedKept = 7 * 24 * time.Hour, 30 * 24 * time.Hour
)

// Add takes another share into the proof.
func (p *SurveyProof) Add(share *SurveyProof) {
	p.Freezable ^= share.GetFreezable()
	p.Public ^= share.GetPublic()
	p.Bare ^= share.GetBare()
}

// FrozenRef returns the Ref of an immutable tree's top in the tree's snapshot, or nil for any other inode.
func (a *Attr) FrozenRef() *Ref {
	if a.GetFrozenAs() == 0 {
		return nil
	}
	return &Ref{Ino: a.Ino, Signature: a.FrozenSignature, Snapshot: a.FrozenAs}
}

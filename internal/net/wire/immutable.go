package wire

const (
	// MaxSurveyParts bounds the parts in one FreezeSurvey or AgeSurvey.
	MaxSurveyParts = 64
	// ThawedKept is how long a thawed tree's snapshot stays, unless the thaw says otherwise, and MaxThawedKept the most that it may say.
	ThawedKept, MaxThawedKept = 7 * day, 30 * day
)

// IsSurvey reports whether a request has a server go through part of a tree, which costs as much as several listings.
func (r *Request) IsSurvey() bool { return r.GetFreezeSurvey() != nil || r.GetAgeSurvey() != nil }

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

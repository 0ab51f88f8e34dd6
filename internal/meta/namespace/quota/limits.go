package quota

import (
	"cmp"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// See journal/110-default-and-soft-quotas.md.

const (
	// unlimited is a stored limit that says "none", where zero would leave it to the defaults.
	unlimited = -1

	usualGrace = int64(7 * 24 * time.Hour)
	maxGrace   = int64(3650 * 24 * time.Hour)

	// A limit on files allows this many records of history for each, and spareRecords more, since
	// one busy file can have thousands. See journal/113-earlier-versions.md.
	recordsPerFile = 16
	spareRecords   = 1 << 16
)

// Soft is an account's soft limits. One may be passed, but only for the grace time.
type Soft struct {
	Bytes, Files int64
	Grace        int64
	// When each was passed, or zero if it is not. For the defaults, when each was last lowered.
	BytesSince, FilesSince int64
}

// noteLowered is for the defaults. An idle account is not told when they change, so it may
// have been back within them since its grace time began.
func (s *Soft) noteLowered(before Soft, now int64) {
	if s.Bytes > 0 && (before.Bytes <= 0 || s.Bytes < before.Bytes) {
		s.BytesSince = now
	}
	if s.Files > 0 && (before.Files <= 0 || s.Files < before.Files) {
		s.FilesSince = now
	}
}

// Limits are those that are in force for an account: its own, or else the defaults.
type Limits struct {
	Bytes, Files Limit
	grace        int64
}

// A Limit is on bytes or on files. Zero is none.
type Limit struct {
	Hard, Soft int64
	isDefault  bool
	lowered    int64 // when a default soft limit last was; no earlier grace time counts
}

// limitOf combines a subject's own settings with the defaults. One that has been given a
// hard limit of its own is not held to a soft limit that was meant to go with another.
func limitOf(hard, soft, defaultHard, defaultSoft, lowered int64) Limit {
	if hard == 0 && soft == 0 {
		return Limit{max(defaultHard, 0), max(defaultSoft, 0), defaultHard > 0 || defaultSoft > 0, lowered}
	}
	return Limit{Hard: max(cmp.Or(hard, defaultHard), 0), Soft: max(soft, 0)}
}

// Limits returns what is in force for the account, which is s's. Defaults do not apply to root.
func (a *Account) Limits(get func([]byte) ([]byte, bool), s Subject) (l Limits, err error) {
	var d Account
	if s.Kind != wire.Quota_PROJECT && s.ID != 0 && s.ID != wire.DefaultQuota {
		d, err = load(get, defaultsKeys[s.Kind])
	}
	return Limits{
		Bytes: limitOf(a.MaxBytes, a.Soft.Bytes, d.MaxBytes, d.Soft.Bytes, d.Soft.BytesSince),
		Files: limitOf(a.MaxFiles, a.Soft.Files, d.MaxFiles, d.Soft.Files, d.Soft.FilesSince),
		grace: cmp.Or(a.Soft.Grace, d.Soft.Grace, usualGrace),
	}, err
}

var defaultsKeys = [...][]byte{
	wire.Quota_USER:  Subject{wire.Quota_USER, wire.DefaultQuota}.key(accountTable),
	wire.Quota_GROUP: Subject{wire.Quota_GROUP, wire.DefaultQuota}.key(accountTable),
}

func (l Limit) isPassed(used int64) bool { return l.Soft > 0 && used > l.Soft }

func (l Limit) hardened() Limit {
	if l.Soft > 0 && (l.Hard == 0 || l.Soft < l.Hard) {
		return Limit{Hard: l.Soft}
	}
	return Limit{Hard: l.Hard}
}

// graceEnds returns when the soft limit becomes hard, or zero if no grace time is running.
func (l Limit) graceEnds(used, since, grace int64) int64 {
	if since == 0 || since < l.lowered || !l.isPassed(used) {
		return 0
	}
	return since + grace
}

func (l Limit) admit(s Subject, unit string, used, more, graceEnds, now int64) error {
	switch {
	case more <= 0:
	case l.Hard > 0 && more > l.Hard-used:
		return wire.Errorf(wire.OverQuota, "%v may have %d %s", s, l.Hard, unit)
	case graceEnds != 0 && now >= graceEnds:
		return wire.Errorf(wire.OverQuota, "%v has had over %d %s for longer than the grace time", s, l.Soft, unit)
	}
	return nil
}

// admit fails if the account cannot grow by more.
func (a *Account) admit(s Subject, l Limits, more Usage, now int64) error {
	return cmp.Or(
		l.Bytes.admit(s, "bytes", a.Bytes, more.Bytes, l.Bytes.graceEnds(a.Bytes, a.Soft.BytesSince, l.grace), now),
		l.Files.admit(s, "files", a.Files, more.Files, l.Files.graceEnds(a.Files, a.Soft.FilesSince, l.grace), now),
		l.Files.admitWithRecords(s, a.Records, more.Files),
	)
}

// admitWithRecords refuses more files to one whose history is full. A file adds records at a bounded rate
// and they expire, so this bounds them all without ever refusing a removal or forgetting the past.
func (l Limit) admitWithRecords(s Subject, records, moreFiles int64) error {
	if moreFiles > 0 && l.isFullWith(records) {
		return wire.Errorf(wire.OverQuota, "%v has %d earlier versions and former names, and may have no more files until some expire", s, records)
	}
	return nil
}

func (l Limit) isFullWith(records int64) bool {
	files := l.hardened().Hard
	return files > 0 && (records-spareRecords)/recordsPerFile >= files
}

// HasSpareRecords fails if any of the charge's subjects has used half of its history. That is as
// much as a loop of renames may take, so that it does not keep others from making files.
func (c Charge) HasSpareRecords(get func([]byte) ([]byte, bool)) error {
	for s := range c.subjects {
		a, err := Load(get, s)
		if err != nil {
			return err
		}
		limits, err := a.Limits(get, s)
		if err != nil {
			return err
		}
		if limits.Files.isFullWith(2 * a.Records) {
			return wire.Errorf(wire.OverQuota, "%v has %d earlier versions and former names, so a file cannot be renamed this often", s, a.Records)
		}
	}
	return nil
}

// keepTime starts the grace time of each soft limit that is passed, and forgets that of any other.
func (a *Account) keepTime(l Limits, now int64) {
	a.Soft.BytesSince = l.Bytes.passedSince(a.Bytes, a.Soft.BytesSince, now)
	a.Soft.FilesSince = l.Files.passedSince(a.Files, a.Soft.FilesSince, now)
}

func (l Limit) passedSince(used, was, now int64) int64 {
	switch {
	case !l.isPassed(used):
		return 0
	case was == 0, was < l.lowered && now != 0:
		return now
	}
	return was
}

// SetLimits makes the part of a change that is about limits.
func (a *Account) SetLimits(op *wire.QuotaChange) {
	if op.DefaultBytes || op.Dissolve {
		a.MaxBytes, a.Soft.Bytes = 0, 0
	}
	if op.DefaultFiles || op.Dissolve {
		a.MaxFiles, a.Soft.Files = 0, 0
	}
	none := int64(unlimited)
	if op.Kind == wire.Quota_PROJECT || op.Defaults {
		none = 0 // there are no defaults behind these
	}
	set := func(limit, to *int64) {
		if to != nil && !op.Dissolve {
			*limit = cmp.Or(*to, none)
		}
	}
	set(&a.MaxBytes, op.MaxBytes)
	set(&a.MaxFiles, op.MaxFiles)
	set(&a.Soft.Bytes, op.SoftBytes)
	set(&a.Soft.Files, op.SoftFiles)
	if op.GraceNanos != nil {
		a.Soft.Grace = *op.GraceNanos
	}
}

// CheckLimits refuses a change to s whose limits make no sense.
func CheckLimits(get func([]byte) ([]byte, bool), s Subject, op *wire.QuotaChange) error {
	switch {
	case min(op.GetSoftBytes(), op.GetSoftFiles(), op.GetGraceNanos()) < 0, op.GetGraceNanos() > maxGrace:
		return wire.Errorf(wire.Invalid, "a limit is negative, or the grace time is over ten years")
	case s.Kind == wire.Quota_PROJECT && (op.Defaults || op.DefaultBytes || op.DefaultFiles):
		return wire.Errorf(wire.Invalid, "projects have no default limits")
	}
	a, err := Load(get, s)
	if err != nil {
		return err
	}
	a.SetLimits(op)
	l, err := a.Limits(get, s)
	if l.Bytes.Hard > 0 && op.GetSoftBytes() > l.Bytes.Hard || l.Files.Hard > 0 && op.GetSoftFiles() > l.Files.Hard {
		return wire.Errorf(wire.Invalid, "a soft limit cannot be above the hard one")
	}
	return err
}

func (a *Account) describeLimits(q *wire.Quota, l Limits) {
	q.MaxBytes, q.SoftBytes, q.DefaultBytes = l.Bytes.Hard, l.Bytes.Soft, l.Bytes.isDefault
	q.MaxFiles, q.SoftFiles, q.DefaultFiles = l.Files.Hard, l.Files.Soft, l.Files.isDefault
	q.GraceNanos = l.grace
	q.BytesGraceEnds = l.Bytes.graceEnds(a.Bytes, a.Soft.BytesSince, l.grace)
	q.FilesGraceEnds = l.Files.graceEnds(a.Files, a.Soft.FilesSince, l.grace)
}

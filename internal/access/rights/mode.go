package rights

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/client"
)

const (
	setIDs  = 0o6000
	allBits = 0o7777
)

// A Mode is chmod's first argument.
type Mode []modeStep

// A modeStep is one operator, and what follows it.
type modeStep struct {
	op      byte   // +, - or =
	cleared uint32 // what = clears
	reach   uint32 // what it may add or take away
	bits    uint32
	ifAnyX  bool // X
	copies  int  // how far to shift the class whose rights are copied, or -1
	// spared are the set-ID bits that a directory keeps, since the user has not spoken of them.
	spared uint32
}

var (
	classBits  = map[byte]uint32{'u': 0o4700, 'g': 0o2070, 'o': 0o1007, 'a': allBits}
	letterBits = map[byte]uint32{'r': 0o444, 'w': 0o222, 'x': 0o111, 'X': 0, 's': setIDs, 't': 0o1000}
	classShift = map[string]int{"u": 6, "g": 3, "o": 0}
)

// ParseMode reads a mode as GNU's chmod does. The umask limits the clauses that name no class.
func ParseMode(text string, umask uint32) (m Mode, err error) {
	if bits, isNumber := octal(text); isNumber {
		step := modeStep{op: '=', cleared: allBits, reach: allBits, bits: bits, copies: -1}
		if len(text) < len("00755") {
			step.spared = setIDs &^ bits
		}
		return Mode{step}, nil
	}
	for clause := range strings.SplitSeq(text, ",") {
		steps := parseClause(clause, umask)
		if steps == nil {
			return nil, fmt.Errorf("%q is not a mode; write one such as 750 or g+rX,o-w", text)
		}
		m = append(m, steps...)
	}
	return m, nil
}

func octal(text string) (uint32, bool) {
	bits, err := strconv.ParseUint(text, 8, 32)
	return uint32(bits), err == nil && bits <= allBits
}

// parseClause returns nil for one that is malformed.
func parseClause(clause string, umask uint32) (steps []modeStep) {
	var classes uint32
	for ; clause != "" && classBits[clause[0]] != 0; clause = clause[1:] {
		classes |= classBits[clause[0]]
	}
	for clause != "" {
		step := modeStep{op: clause[0], cleared: classes, reach: classes, copies: -1}
		if !strings.ContainsRune("+-=", rune(step.op)) {
			return nil
		} else if classes == 0 {
			step.cleared, step.reach = allBits, allBits&^umask
		}
		end := strings.IndexAny(clause[1:]+"+", "+-=") + 1
		operand := clause[1:end]
		clause = clause[end:]
		if bits, isNumber := octal(operand); isNumber && classes == 0 && clause == "" {
			step.reach, step.bits = allBits, bits
			return append(steps, step)
		} else if shift, isClass := classShift[operand]; isClass {
			step.copies, operand = shift, ""
		}
		for _, letter := range []byte(operand) {
			bits, known := letterBits[letter]
			if !known {
				return nil
			}
			step.bits, step.ifAnyX = step.bits|bits, step.ifAnyX || letter == 'X'
		}
		step.spared = setIDs &^ (step.bits & step.cleared)
		steps = append(steps, step)
	}
	return steps
}

// Of returns what becomes of twelve bits of permissions.
func (m Mode) Of(mode uint32, isDir bool) uint32 {
	for _, step := range m {
		bits, spared := step.bits, uint32(0)
		if step.copies >= 0 {
			bits = (mode >> step.copies & 7) * 0o111
		}
		if step.ifAnyX && (isDir || mode&0o111 != 0) {
			bits |= 0o111
		}
		if isDir {
			spared = step.spared
		}
		switch bits &= step.reach &^ spared; step.op {
		case '+':
			mode |= bits
		case '-':
			mode &^= bits
		default:
			mode = mode&^(step.cleared&^spared) | bits
		}
	}
	return mode
}

// Change implements Change. It passes over a symbolic link.
func (m Mode) Change(ctx context.Context, e *client.Entry) (bool, error) {
	if isSymlink(e) {
		return false, nil
	}
	was := e.Info().PermissionBits()
	now := m.Of(was, e.Info().IsDir())
	return now != was, e.SwapMode(ctx, now)
}

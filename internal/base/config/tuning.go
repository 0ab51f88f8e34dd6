package config

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/human"
)

// Tuning is the [tuning] table. A field's tag is its key there. An int64 is a
// size, which may be written with a unit, as in "512MiB".
type Tuning struct {
	// Grace is how long dead blobs and nameless inodes are kept at least.
	Grace time.Duration `key:"grace"`
	// OrphanGrace is how long a store keeps a copy that no file has, if it is from before the last failover or
	// restart of the store. It may be of a file whose record was lost. `twinfs node release` ends the wait.
	OrphanGrace time.Duration `key:"orphan_grace"`
	// SessionTimeout is how long a silent client keeps its locks, and its session if it has
	// no file open.
	SessionTimeout time.Duration `key:"session_timeout"`
	// SessionAutoclose is how long a silent client keeps its open files, and what it has
	// uploaded for them. It counts as no less than SessionTimeout.
	SessionAutoclose time.Duration `key:"session_autoclose"`
	// StoreGoneAfter is how long a store may be silent before its copies are
	// made again elsewhere.
	StoreGoneAfter time.Duration `key:"store_gone_after"`
	// JournalBytes is how much journal a metadata server keeps for followers.
	JournalBytes int64 `key:"journal_bytes"`
	// CacheBytes bounds a metadata server's cache of the namespace. Zero is an eighth
	// of the machine's memory, from 256 MiB to 3 GiB.
	CacheBytes int64 `key:"cache_bytes"`
	// InlineBytes is the largest save whose contents may go inline in the journal, which
	// spares it a round trip. Zero sends all contents to the stores first.
	InlineBytes int64 `key:"inline_bytes"`
	// InlineRate is how many bytes a second may do so. Each is written to six disks
	// instead of two, so beyond this rate only the smaller saves go inline.
	InlineRate int64 `key:"inline_rate"`
	// InlineMiddling lets saves of up to 256 KiB go inline too, while the journal is nearly idle. That spares
	// each a round trip beside the primary, and the link carries their bytes three times.
	InlineMiddling bool `key:"inline_middling"`
	// InlineMiddling is off because such a file cannot be cached until it is destaged, and is written to six disks. Turn it on
	// where programs save such files one after another, and the link is wide. See journal/522-middling-saves-inline.md.

	// StoreCapacity bounds what one store holds. Zero is its whole file system.
	StoreCapacity int64 `key:"store_capacity"`
	// ScrubPeriod is the time in which a store reads all that it holds, in search of rot.
	ScrubPeriod time.Duration `key:"scrub_period"`
	// ScrubRate is the fewest bytes a second at which a store scrubs, and the rate at which
	// a metadata server reads its tables. Zero turns both scrubs off.
	ScrubRate int64 `key:"scrub_rate"`
	// ScrubRest is how long a scrub waits between passes.
	ScrubRest time.Duration `key:"scrub_rest"`
	// OpenRoot gives a new grid's root directory the mode 1777, instead of 755.
	OpenRoot bool `key:"open_root"`
	// OpenRoot spares setting up directories; there is no gain to measure. It is off because every user could then make
	// files at the top. Turn it on for a grid that is for trying things, as `twinfs up` does. See
	// journal/078-commands-through-the-mount.md.

	// Pace shares out the link. Turn it off only to measure what it does.
	Pace bool `key:"pace"`
}

// DefaultTuning returns the values that hold where the file gives none.
func DefaultTuning() Tuning {
	return Tuning{
		Grace:            30 * time.Second,
		OrphanGrace:      30 * 24 * time.Hour,
		SessionTimeout:   30 * time.Second,
		SessionAutoclose: 10 * time.Minute,
		StoreGoneAfter:   10 * time.Minute,
		JournalBytes:     256 << 20,
		InlineBytes:      64 << 10,
		InlineRate:       192 << 20,
		ScrubPeriod:      14 * 24 * time.Hour,
		ScrubRate:        16 << 20,
		Pace:             true,
		ScrubRest:        time.Hour,
	}
}

// Set changes one value, given as it would be in the file.
func (t *Tuning) Set(key, value string) error {
	var keys []string
	for field, v := range reflect.ValueOf(t).Elem().Fields() {
		if field.Tag.Get("key") != key {
			keys = append(keys, field.Tag.Get("key"))
		} else if err := parseInto(v.Addr().Interface(), value); err != nil {
			return fmt.Errorf("tuning %s = %q: %w", key, value, err)
		} else {
			return nil
		}
	}
	return fmt.Errorf("unknown tuning key %q; the keys are %s", key, strings.Join(keys, ", "))
}

func parseInto(field any, text string) (err error) {
	switch p := field.(type) {
	case *time.Duration:
		if *p, err = human.ParseDuration(text); err == nil && *p == 0 {
			return errors.New(`give a time above zero, such as "30s"`)
		}
	case *int64:
		*p, err = ParseSize(text)
	case *bool:
		if *p, err = strconv.ParseBool(text); err != nil {
			return errors.New("give true or false")
		}
	default:
		panic(fmt.Sprintf("config: no parser for a tuning field of type %T", field))
	}
	return err
}

var sizePattern = regexp.MustCompile(`^(\d+(?:\.\d+)?) ?(?:([KMGTP])(IB?|B)?|B)?$`)

// ParseSize reads a number of bytes, with an optional unit. As in GNU's tools, 2T and
// 2TiB are powers of 1,024, and 2TB is a power of 1,000.
func ParseSize(text string) (int64, error) {
	bad := errors.New(`give a size, such as 4096, "512MiB" or "2T"`)
	parts := sizePattern.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil || parts[2] == "" && strings.Contains(parts[1], ".") {
		return 0, bad
	}
	size, _ := new(big.Rat).SetString(parts[1])
	base := big.NewRat(1024, 1)
	if parts[3] == "B" {
		base = big.NewRat(1000, 1)
	}
	for range strings.Index(" KMGTP", cmp.Or(parts[2], " ")) {
		size.Mul(size, base)
	}
	bytes := new(big.Int).Quo(size.Num(), size.Denom())
	if !bytes.IsInt64() {
		return 0, bad
	}
	return bytes.Int64(), nil
}

// overrides returns the values that differ from the defaults, by key.
func (t Tuning) overrides() map[string]any {
	defaults := reflect.ValueOf(DefaultTuning())
	changed := map[string]any{}
	for field, v := range reflect.ValueOf(t).Fields() {
		if v.Equal(defaults.FieldByIndex(field.Index)) {
			continue
		}
		value := v.Interface()
		if d, ok := value.(time.Duration); ok {
			value = d.String()
		}
		changed[field.Tag.Get("key")] = value
	}
	return changed
}

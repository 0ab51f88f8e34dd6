package metadb

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Pebble's keys, in order. The index's are ingested and never pass through a
// memtable, and nothing lies among them, so an ingestion never forces a flush.
var (
	epochsKey   = []byte("\x00epochs")
	positionKey = []byte("\x00position")
	indexStart  = []byte("\x01") // followed by a changed key
	indexKey    = []byte("\x02") // the indexSpan
	stateStart  = []byte(kv.FirstKey)
	stateEnd    = []byte(kv.EndOfKeys)
)

const formatVersion = 1

// A position says which state Pebble holds.
type position struct {
	era      uint64 // how many imports there have been; the journal must be of the same
	seq      uint64
	retained uint64
}

func (p position) encode() []byte { return encodeNumbers(p.era, p.seq, p.retained) }

func decodePosition(b []byte) (p position, err error) {
	err = decodeFields(b, &p.era, &p.seq, &p.retained)
	return p, err
}

func (e epochs) encode() []byte {
	var numbers []uint64
	for _, p := range e {
		numbers = append(numbers, p.Epoch, p.Seq)
	}
	return encodeNumbers(numbers...)
}

func decodeEpochs(b []byte) (e epochs, err error) {
	numbers, err := decodeNumbers(b)
	for ; len(numbers) >= 2; numbers = numbers[2:] {
		e = append(e, &wire.Position{Epoch: numbers[0], Seq: numbers[1]})
	}
	if len(numbers) != 0 {
		return nil, errBookkeeping
	}
	return e, err
}

var errBookkeeping = fmt.Errorf("%w: the database's bookkeeping is malformed", ErrDamaged)

// encodeNumbers is the form of every bookkeeping value. Pebble adds the checksums.
func encodeNumbers(numbers ...uint64) []byte {
	b := []byte{formatVersion}
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func decodeNumbers(b []byte) (numbers []uint64, err error) {
	if len(b) == 0 {
		return nil, nil
	}
	if b[0] != formatVersion {
		return nil, wire.Errorf(wire.NotSupported, "database format %d, but this program reads %d", b[0], formatVersion)
	}
	for b = b[1:]; len(b) > 0; {
		number, n := binary.Uvarint(b)
		if n <= 0 {
			return nil, errBookkeeping
		}
		numbers, b = append(numbers, number), b[n:]
	}
	return numbers, nil
}

// decodeFields leaves the fields alone if the value is absent.
func decodeFields(b []byte, fields ...*uint64) error {
	numbers, err := decodeNumbers(b)
	if err != nil || len(b) == 0 {
		return err
	}
	if len(numbers) != len(fields) {
		return errBookkeeping
	}
	for i, field := range fields {
		*field = numbers[i]
	}
	return nil
}

// readFlushed decodes a bookkeeping value as it would be after a power loss.
func readFlushed[T any](db *pebble.DB, key []byte, decode func([]byte) (T, error)) (result T, err error) {
	it, err := db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return result, err
	}
	var value []byte
	if it.SeekPrefixGE(key) {
		value = it.Value()
	}
	result, err = decode(value)
	return result, errors.Join(err, it.Close())
}

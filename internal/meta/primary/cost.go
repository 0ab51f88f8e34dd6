package primary

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// Generous prices for the parts of a transaction.
const (
	perGet     = 10 * time.Microsecond
	perScanned = 2 * time.Microsecond
	perEdit    = 2 * time.Microsecond
	perByte    = 20 * time.Nanosecond
)

// A meter adds up the most time that a transaction's work can explain. The clock alone would
// also charge a small one for a pause of the process, and make an innocent person wait.
type meter struct {
	kv.Txn
	explained time.Duration
	written   int

	// Every write passes through a meter, which notes it for the runs ahead.
	keys   *kv.Written
	record uint64
}

func (m *meter) count(price time.Duration, value []byte) {
	m.explained += price + perByte*time.Duration(len(value))
}

func (m *meter) Get(key []byte) ([]byte, bool) {
	value, ok := m.Txn.Get(key)
	m.count(perGet, value)
	return value, ok
}

func (m *meter) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	m.count(perGet, nil)
	m.Txn.Scan(lo, hi, func(key, value []byte) bool {
		m.count(perScanned, value)
		return visit(key, value)
	})
}

func (m *meter) Put(key, value []byte) {
	m.count(perScanned, value)
	m.written += len(key) + len(value)
	m.keys.Note(key, m.record)
	m.Txn.Put(key, value)
}

func (m *meter) Delete(key []byte) {
	m.count(perScanned, nil)
	m.keys.Note(key, m.record)
	m.Txn.Delete(key)
}

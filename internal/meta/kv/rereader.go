package kv

import "bytes"

// A Rereader remembers the last few answers of a Reader that never changes. Each job of
// a record reads the default quotas, for one, and a database takes ten times as long to say.
type Rereader struct {
	Reader
	answers [64]write
}

// Restart forgets them, and turns to another Reader.
func (r *Rereader) Restart(base Reader) {
	r.Reader = base
	for i := range r.answers {
		r.answers[i] = write{key: r.answers[i].key[:0]}
	}
}

// Get implements Reader.
func (r *Rereader) Get(key []byte) ([]byte, bool) {
	hash := HashOf(key)
	answer := &r.answers[hash%Hash(len(r.answers))]
	if answer.hash != hash || !bytes.Equal(answer.key, key) {
		value, ok := r.Reader.Get(key)
		// The key may be a scan's, whose bytes do not last.
		if *answer = (write{key: append(answer.key[:0], key...), hash: hash}); ok {
			answer.value = notNil(value)
		}
	}
	return answer.value, answer.value != nil
}

package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

const (
	headerBytes = 16 // the save's number and size
	recordBytes = 96 // of an append
	slotBytes   = 5000
)

// contents returns the bytes of a save.
func contents(value uint64, size int) []byte {
	data := make([]byte, 0, size+8)
	data = binary.LittleEndian.AppendUint64(data, value)
	data = binary.LittleEndian.AppendUint64(data, uint64(size))
	for random := rand.NewPCG(value, uint64(size)); len(data) < size; {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:size]
}

// identify returns the save that data is the whole of, or else what is wrong.
func identify(data []byte) (value uint64, torn string) {
	if len(data) == 0 {
		return 0, ""
	}
	if len(data) < headerBytes {
		return 0, fmt.Sprintf("only %d bytes", len(data))
	}
	value = binary.LittleEndian.Uint64(data)
	if size := binary.LittleEndian.Uint64(data[8:]); size != uint64(len(data)) {
		return value, fmt.Sprintf("%d bytes, of a save of %d", len(data), size)
	}
	want := contents(value, len(data))
	if bytes.Equal(data, want) {
		return value, ""
	}
	at := 0
	for data[at] == want[at] {
		at++
	}
	return value, fmt.Sprintf("wrong from byte %d of %d", at, len(data))
}

// identifyAll does the same for each record of a log.
func identifyAll(data []byte) (values []uint64, torn string) {
	for at := 0; at < len(data); at += recordBytes {
		value, torn := identify(data[at:min(at+recordBytes, len(data))])
		if torn != "" {
			return nil, fmt.Sprintf("the record at %d: %s", at, torn)
		}
		values = append(values, value)
	}
	return values, ""
}

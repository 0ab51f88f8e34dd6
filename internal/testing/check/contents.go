package check

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	blockBytes  = 16 // each has the save's number, and its size in a form that depends on the place
	recordBytes = 96 // of an append
	slotBytes   = 5000
)

// contents returns the bytes of a save.
func contents(value uint64, size int) []byte {
	data := make([]byte, 0, size+blockBytes)
	for len(data) < size {
		sealed := uint64(size) ^ mask(value, len(data))
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, value), sealed)
	}
	return data[:size]
}

func mask(value uint64, at int) uint64 {
	x := (value + uint64(at)) * 0x9e3779b97f4a7c15
	return x ^ x>>29
}

// identify returns the save that data is the whole of, or else what is wrong.
func identify(data []byte) (value uint64, torn string) {
	value, tails, torn := identifyLayers(data)
	if torn == "" && len(tails) > 0 {
		torn = fmt.Sprintf("followed by the ends of %v", tails)
	}
	return value, torn
}

// identifyLayers is identify for a file that may have been written over without being
// emptied. It also returns the longer saves whose ends show after the first.
func identifyLayers(data []byte) (value uint64, tails []uint64, torn string) {
	for at := 0; at < len(data); {
		if len(data)-at < blockBytes {
			if at == 0 && len(data) >= blockBytes/2 {
				value = binary.LittleEndian.Uint64(data)
			}
			return value, nil, fmt.Sprintf("only %d bytes at %d", len(data)-at, at)
		}
		layer := binary.LittleEndian.Uint64(data[at:])
		if at == 0 {
			value = layer
		} else {
			tails = append(tails, layer)
		}
		size := binary.LittleEndian.Uint64(data[at+8:]) ^ mask(layer, at)
		if size <= uint64(at) || size > uint64(len(data)) {
			return value, nil, fmt.Sprintf("%d bytes, with those at %d from a save of %d", len(data), at, size)
		}
		if want := contents(layer, int(size)); !bytes.Equal(data[at:size], want[at:]) {
			for data[at] == want[at] {
				at++
			}
			return value, nil, fmt.Sprintf("wrong from byte %d of %d", at, len(data))
		}
		at = int(size)
	}
	return value, tails, ""
}

// isStartOfSave reports whether data is the first part of a longer save.
func isStartOfSave(data []byte) bool {
	if len(data) < blockBytes {
		return len(data) >= blockBytes/2
	}
	value := binary.LittleEndian.Uint64(data)
	size := binary.LittleEndian.Uint64(data[8:]) ^ mask(value, 0)
	return size > uint64(len(data)) && size < 1<<30 && bytes.HasPrefix(contents(value, int(size)), data)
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

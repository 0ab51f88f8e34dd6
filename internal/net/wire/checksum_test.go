package wire

import (
	"math/rand/v2"
	"testing"
)

func TestJoinedChecksumsAreThatOfTheWhole(t *testing.T) {
	data := make([]byte, 3*ChecksumBlock+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	for _, cut := range []int{0, 1, 5, ChecksumBlock, 2*ChecksumBlock + 5, len(data) - 1, len(data)} {
		if got, want := JoinChecksums(Checksum(0, data[:cut]), Checksum(0, data[cut:]), len(data)-cut), Checksum(0, data); got != want {
			t.Errorf("cut at %d, it is %x, want %x", cut, got, want)
		}
	}
}

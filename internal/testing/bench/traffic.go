package bench

import (
	"encoding/binary"
	"fmt"
	"math"
)

// census is the share of files at or below each size, among the 1.18 billion on
// NERSC's Cori scratch in 2019 (doi:10.5281/zenodo.3261815). The first row is ours.
var census = []struct{ share, bytes float64 }{
	{0, 64}, {0.25, 4 << 10}, {0.57, 64 << 10}, {0.86, 1 << 20}, {0.997, 1 << 30},
}

// sizeOf returns the size of file number n. A draw from the census that is too
// large is drawn again, which keeps the shape of what lies below Size.
func (o *Options) sizeOf(n int) int {
	if o.Tree != nil {
		return o.Tree.Files[n].Size
	}
	if o.LeastSize > 0 && o.LeastSize < o.Size {
		return int(float64(o.LeastSize) * math.Pow(float64(o.Size)/float64(o.LeastSize), fraction(scramble(^o.Seed+uint64(n)))))
	}
	if !o.Census || float64(o.Size) <= census[0].bytes {
		return o.Size
	}
	for dice := scramble(^o.Seed + uint64(n)); ; dice = scramble(dice + 1) {
		share := fraction(dice)
		for i, high := range census[1:] {
			if low := census[i]; share >= low.share && share < high.share {
				within := (share - low.share) / (high.share - low.share)
				if size := int(low.bytes * math.Pow(high.bytes/low.bytes, within)); size <= o.Size {
					return size
				}
			}
		}
	}
}

// totalSize returns the size of the first count files together.
func (o *Options) totalSize(count int) (total int64) {
	for n := range count {
		total += int64(o.sizeOf(n))
	}
	return total
}

// dirOf returns which directory file number n is in.
func (o *Options) dirOf(n int) int {
	if !o.Zipf {
		return n % o.Dirs
	}
	return zipf(o.Dirs, fraction(scramble(scramble(o.Seed)^uint64(n))))
}

func dirName(d int) string { return fmt.Sprintf("d%04d", d) }

func (o *Options) path(folder string, n int) string {
	switch {
	case o.Tree != nil:
		return folder + "/" + string(o.Tree.Files[n].Path)
	case o.Shared:
		return fmt.Sprintf("%s/%s/f%08d-%016x", folder, dirName(o.dirOf(n)), n, o.Seed)
	}
	return fmt.Sprintf("%s/%s/f%08d", folder, dirName(o.dirOf(n)), n)
}

// generate fills buffer, which needs 16 bytes to spare, and returns the part of
// it that holds length bytes of file number n from offset at.
func (o *Options) generate(buffer []byte, n, at, length int) []byte {
	const golden = 0x9e3779b97f4a7c15
	file, skip := scramble(o.Seed+uint64(n))+scramble(o.Revision), at%8
	for i := 0; i < skip+length; i += 8 {
		binary.LittleEndian.PutUint64(buffer[i:], scramble(file+uint64((at+i)/8)*golden))
	}
	return buffer[skip : skip+length]
}

// zipf turns a uniform fraction into a rank below count, by Zipf's law with
// exponent 1.
func zipf(count int, fraction float64) int {
	return min(int(math.Pow(float64(count+1), fraction))-1, count-1)
}

func fraction(dice uint64) float64 { return float64(dice>>11) / (1 << 53) }

// scramble is SplitMix64's output function.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

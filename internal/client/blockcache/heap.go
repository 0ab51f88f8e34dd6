package blockcache

import (
	"runtime/metrics"
	"slices"
	"sync"
)

// heapPage is what Go's heap rounds up to, beyond its largest class of sizes.
const heapPage = 8 << 10

// sizeClasses lists the sizes that Go's heap has for small objects.
var sizeClasses = sync.OnceValue(func() (sizes []int64) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs-by-size:bytes"}}
	metrics.Read(sample)
	starts := sample[0].Value.Float64Histogram().Buckets
	for _, start := range starts[1 : len(starts)-1] { // each class starts one past the size of the last
		sizes = append(sizes, int64(start)-1)
	}
	return sizes
})

// allocated returns the memory that so many bytes take, which may be a quarter more.
func allocated(size int64) int64 {
	classes := sizeClasses()
	if i, _ := slices.BinarySearch(classes, size); i < len(classes) {
		return classes[i]
	}
	return (size + heapPage - 1) / heapPage * heapPage
}

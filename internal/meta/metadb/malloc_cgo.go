//go:build cgo

package metadb

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// With cgo, Pebble's cache comes from malloc. A block is freed by whichever thread
// evicts it, but returns to the arena of the thread that read it, where other threads
// cannot use it. So each arena grows to its own peak, and together they far outgrow the
// cache. This runs before there are threads. An operator's setting is left alone.
__attribute__((constructor)) static void share_one_arena(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL) {
		mallopt(M_ARENA_MAX, 1);
	}
}
#endif
*/
import "C"

package wire

import "time"

// RoomForSaves returns how much of a store repair leaves free, so that saves go on.
func RoomForSaves(capacity uint64) uint64 { return min(capacity/32, 64<<30) }

// StorelessWait is how long a save waits for a site whose stores are all down to be dropped. That takes 45 s at most.
const StorelessWait = 50 * time.Second

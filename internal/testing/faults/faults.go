// Package faults is the one table of the faults that a grid must survive, and the
// injector that inflicts them. `twinfs check`, the simulation, the tests and the
// benchmark of pauses all use it.
//
// A fault goes from a healthy grid to a healthy grid, and its steps wait for what the
// grid must do about it. It tells a [Workload] what it allows and what it forbids, but
// judges no call. It reaches the grid only through a [Cluster] and the servers' own
// protocol, and draws only on its seed.
package faults

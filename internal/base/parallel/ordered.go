package parallel

import (
	"iter"
	"sync"
)

// Ordered yields what work returns for each number below n, in order. Up to width calls are running or waiting for
// their turn. If the loop over it ends early, that waits for the calls that have begun.
func Ordered[T any](n, width int, work func(i int) T) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		var results []chan T
		for i := range n {
			for next := i + len(results); next < min(n, i+width); next++ {
				result := make(chan T, 1)
				results = append(results, result)
				running.Go(func() { result <- work(next) })
			}
			if !yield(i, <-results[0]) {
				return
			}
			results = results[1:]
		}
	}
}

// FirstError is Ordered for calls that change nothing. It returns the error that a plain loop would have stopped at.
func FirstError(n, width int, work func(i int) error) error {
	for _, err := range Ordered(n, width, work) {
		if err != nil {
			return err
		}
	}
	return nil
}

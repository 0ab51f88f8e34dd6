package wait

import "time"

// InTime returns the answer to a question that the kernel may sit on, or false
// if none comes in time. The question's goroutine ends when the kernel lets it.
func InTime(limit time.Duration, question func() bool) bool {
	answer := make(chan bool, 1)
	go func() { answer <- question() }()
	select {
	case yes := <-answer:
		return yes
	case <-time.After(limit):
		return false
	}
}

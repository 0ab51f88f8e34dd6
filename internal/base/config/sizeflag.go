package config

import "fmt"

// A SizeFlag is a number of bytes on a command line, which may be given with a unit.
type SizeFlag int

func (s *SizeFlag) Type() string { return "size" }

func (s *SizeFlag) String() string {
	if *s%(1<<20) == 0 {
		return fmt.Sprint(int(*s>>20), "MiB")
	}
	return fmt.Sprint(int(*s))
}

func (s *SizeFlag) Set(text string) error {
	n, err := ParseSize(text)
	*s = SizeFlag(n)
	return err
}

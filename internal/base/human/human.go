// Package human writes quantities the way that people read them, and reads times as they write them.
package human

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// An Integer is a type that counts are kept in.
type Integer interface{ ~int | ~int64 | ~uint64 }

// Number writes a count with its thousands set apart: 1,234,567.
func Number[N Integer](n N) string {
	digits := strconv.FormatUint(uint64(n), 10)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// Count writes a count of a noun whose plural takes an s: "1 file", "2 files".
func Count[N Integer](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Bytes writes a size in binary units: "512 B", "1.5 MiB".
func Bytes[N Integer](n N) string {
	if n < 1024 {
		return fmt.Sprintf("%d B", n)
	}
	size, unit := float64(n)/1024, 0
	for ; size >= 1023.95; unit++ {
		size /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", size, "KMGTPE"[unit])
}

// ShortBytes writes a size as `ls -h` does, rounded up: "512", "1.5M", "20G".
func ShortBytes(n int64) string {
	if n < 1024 {
		return strconv.FormatInt(n, 10)
	}
	size, unit := float64(n)/1024, 0
	for ; size > 1023; unit++ {
		size /= 1024
	}
	if size <= 9.9 {
		return fmt.Sprintf("%.1f%c", math.Ceil(size*10)/10, "KMGTPE"[unit])
	}
	return fmt.Sprintf("%.0f%c", math.Ceil(size), "KMGTPE"[unit])
}

// Duration writes a length of time roughly, in its two largest units at most.
func Duration(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < 2*time.Minute:
		return fmt.Sprintf("%d s", d/time.Second)
	case d < time.Hour:
		return fmt.Sprintf("%d min", d/time.Minute)
	case d < 2*day:
		return fmt.Sprintf("%d h %d min", d/time.Hour, d%time.Hour/time.Minute)
	}
	return Count(d/day, "day")
}

// List joins names as in a sentence, and cuts a long list short: "a and b",
// "a, b, c, d and 96 more".
func List(names []string) string {
	const most = 4
	switch n := len(names); {
	case n < 2:
		return strings.Join(names, "")
	case n <= most+1:
		return strings.Join(names[:n-1], ", ") + " and " + names[n-1]
	default:
		return strings.Join(names[:most], ", ") + " and " + Number(n-most) + " more"
	}
}

// Printable quotes a name that could break a line or command a terminal.
func Printable(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsGraphic(r) || r == '\uFFFD' }) {
		return strconv.Quote(name)
	}
	return name
}

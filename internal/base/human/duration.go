package human

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// A month and a year have no one length, so they are not among these.
var durationUnits = map[time.Duration]string{
	time.Nanosecond:    "ns",
	time.Microsecond:   "us µs μs",
	time.Millisecond:   "ms",
	time.Second:        "s sec secs second seconds",
	time.Minute:        "m min mins minute minutes",
	time.Hour:          "h hr hrs hour hours",
	24 * time.Hour:     "d day days",
	7 * 24 * time.Hour: "w week weeks",
}

var durationPart = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)\p{Zs}*(\pL*)\p{Zs}*`)

// ParseDuration reads a length of time that is not negative, such as "30s", "10min", "14d" or "1 h 30 min".
// Every setting and flag that users give a time is read by it.
func ParseDuration(text string) (time.Duration, error) {
	const advice = `give a time such as "30s", "10min", "2h" or "14d"`
	rest, total := strings.TrimPrefix(strings.TrimSpace(text), "+"), new(big.Rat)
	if rest == "0" {
		return 0, nil
	}
	for ok := true; ok; ok = rest != "" {
		part := durationPart.FindStringSubmatch(rest)
		switch {
		case strings.HasPrefix(rest, "-"):
			return 0, errors.New("the time is negative; " + advice)
		case part == nil:
			return 0, fmt.Errorf("%.32q does not start with a number; %s", rest, advice)
		case part[2] == "":
			return 0, fmt.Errorf("%.32s has no unit; %s", part[1], advice)
		}
		unit := durationUnit(part[2])
		if unit == 0 {
			return 0, fmt.Errorf("%.32q is not a unit of time; %s", part[2], advice)
		}
		count, _ := new(big.Rat).SetString(part[1])
		total.Add(total, count.Mul(count, big.NewRat(int64(unit), 1)))
		rest = rest[len(part[0]):]
	}
	nanoseconds := new(big.Int).Quo(total.Num(), total.Denom())
	if !nanoseconds.IsInt64() {
		return 0, errors.New("the time is over 292 years; give a shorter one")
	}
	return time.Duration(nanoseconds.Int64()), nil
}

// durationUnit returns zero for an unknown name. Capitals are unknown, since "1M" may mean a month.
func durationUnit(name string) time.Duration {
	for unit, names := range durationUnits {
		if strings.Contains(" "+names+" ", " "+name+" ") {
			return unit
		}
	}
	return 0
}

// DurationVar is pflag's, but for reading the time with ParseDuration.
func DurationVar(flags *pflag.FlagSet, p *time.Duration, name string, value time.Duration, usage string) {
	*p = value
	flags.Var((*durationFlag)(p), name, usage)
}

type durationFlag time.Duration

func (d *durationFlag) Type() string { return "duration" }

func (d *durationFlag) String() string {
	if *d == 0 {
		return "0" // which the help takes for no default
	}
	return time.Duration(*d).String()
}

func (d *durationFlag) Set(text string) error {
	parsed, err := ParseDuration(text)
	if err == nil {
		*d = durationFlag(parsed)
	}
	return err
}

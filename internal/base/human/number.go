package human

import (
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

var padding = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// Unpadded drops the zeros before a number, which Go's parsers can take for the mark of octal.
func Unpadded(number string) string { return padding.ReplaceAllString(number, "$1$2") }

// Decimal has every flag that is a whole number read 010 as ten.
func Decimal(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		if kind := strings.TrimRight(f.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
			f.Value = decimalFlag{f.Value}
		}
	})
}

type decimalFlag struct{ pflag.Value }

func (d decimalFlag) Set(text string) error { return d.Value.Set(Unpadded(text)) }

package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

const (
	plotWidth   = 420
	plotLeft    = 56
	plotRight   = 24
	panelHeight = 120
	panelTop    = 26 // room for the name
	panelBottom = 18 // and for the seconds
)

// SVG plots each series in a panel of its own, over one axis of time.
func (c *Course) SVG() []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">`+"\n",
		plotWidth, panelHeight*len(c.Series))
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, s := range c.Series {
		fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", plotLeft, i*panelHeight+panelTop)
		s.draw(&b)
		b.WriteString("</g>\n")
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

func (s Series) draw(b *bytes.Buffer) {
	const width, height = plotWidth - plotLeft - plotRight, panelHeight - panelTop - panelBottom
	var end, top float64
	for _, p := range s.Points {
		end, top = max(end, p[0]), max(top, p[1])
	}
	end, top = max(math.Ceil(end), 1), roundUp(top)
	fmt.Fprintf(b, `<text y="-8" font-weight="bold">%s</text>`+"\n", html.EscapeString(s.Name))
	for _, part := range []float64{0, 0.5, 1} {
		y := height * (1 - part)
		fmt.Fprintf(b, `<path d="M0 %gh%d" stroke="#ddd"/><text x="-5" y="%g" text-anchor="end">%.10g</text>`, y, width, y+4, top*part)
		fmt.Fprintf(b, `<text x="%g" y="%d" text-anchor="middle" fill="#555">%g s</text>`+"\n", width*part, height+14, end*part)
	}
	b.WriteString(`<polyline fill="none" stroke="#1f5fbf" stroke-width="1.5" points="`)
	for _, p := range s.Points {
		fmt.Fprintf(b, "%.0f,%.1f ", width*p[0]/end, height*(1-p[1]/top))
	}
	b.WriteString("\"/>\n")
}

// roundUp returns the next number that has one significant digit.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(v, 1))))
	return math.Ceil(max(v, 1)/unit) * unit
}

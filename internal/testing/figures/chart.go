package figures

import (
	"fmt"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// A chart plots one figure of an experiment: the median of its runs, and their range.
type chart struct {
	figure string
	// With an axis to go along, each build gets a line through the cases that are a number and the unit.
	// Without one the newest build gets bars, and its cases are named "GROUP: SERIES".
	along, unit string
}

const chartWidth, chartHeight, barWidth = 18 * vg.Centimeter, 8 * vg.Centimeter, 4 * vg.Millimeter

func (c chart) save(t table, path string) error {
	p := plot.New()
	p.Y.Label.Text, p.Legend.Top, p.Legend.Left = c.figure, true, true
	fill := c.drawLines
	if c.along == "" {
		fill = c.drawBars
	}
	if err := fill(p, t); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return p.Save(chartWidth, chartHeight, path)
}

// ranges are points with error bars.
type ranges struct {
	plotter.XYs
	plotter.YErrors
}

func (r *ranges) add(x float64, s spread) {
	r.XYs = append(r.XYs, plotter.XY{X: x, Y: s.median})
	r.YErrors = append(r.YErrors, struct{ Low, High float64 }{s.median - s.least, s.most - s.median})
}

func (c chart) drawLines(p *plot.Plot, t table) error {
	p.X.Label.Text, p.Y.Scale, p.Y.Tick.Marker = c.along, plot.LogScale{}, plot.TickerFunc(logTicks)
	p.Add(plotter.NewGrid())
	var lines []any
	for _, build := range t.builds {
		var points ranges
		for _, which := range t.cases {
			x, err := strconv.ParseFloat(strings.TrimSuffix(which, c.unit), 64)
			if runs := t.runs[cell{build, which, c.figure}]; err == nil && len(runs) > 0 {
				points.add(x, spreadOf(runs))
			}
		}
		if points.XYs.Len() > 0 {
			whiskers, err := plotter.NewYErrorBars(points)
			if err != nil {
				return err
			}
			whiskers.Color = plotutil.Color(len(lines) / 2)
			p.Add(whiskers)
			lines = append(lines, build, points.XYs)
		}
	}
	p.Y.Min, p.Y.Max = p.Y.Min/1.5, p.Y.Max*1.5
	return plotutil.AddLinePoints(p, lines...)
}

// logTicks marks 10, 30, 100, 300 and so on.
func logTicks(least, most float64) (ticks []plot.Tick) {
	for decade := 1.0; decade <= most; decade *= 10 {
		for _, value := range []float64{decade, 3 * decade} {
			if least <= value && value <= most {
				ticks = append(ticks, plot.Tick{Value: value, Label: number(value)})
			}
		}
	}
	return ticks
}

func (c chart) drawBars(p *plot.Plot, t table) error {
	build := t.builds[len(t.builds)-1]
	var groups, series []string
	for _, which := range t.cases {
		if group, name, found := strings.Cut(which, ": "); found && len(t.runs[cell{build, which, c.figure}]) > 0 {
			groups, series = including(groups, group), including(series, name)
		}
	}
	for i, name := range series {
		var points ranges
		var medians plotter.Values
		for _, group := range groups {
			s := spreadOf(t.runs[cell{build, group + ": " + name, c.figure}])
			points.add(float64(len(medians)), s)
			medians = append(medians, s.median)
		}
		bars, err := plotter.NewBarChart(medians, barWidth)
		if err != nil {
			return err
		}
		bars.Color, bars.LineStyle.Width = plotutil.Color(i), 0
		bars.Offset = barWidth * (vg.Length(i) - vg.Length(len(series)-1)/2)
		whiskers, err := plotter.NewYErrorBars(points)
		if err != nil {
			return err
		}
		p.Add(bars, shifted{whiskers, bars.Offset})
		p.Legend.Add(name, bars)
	}
	p.Title.Text = build
	p.NominalX(groups...)
	p.X.Min, p.X.Max, p.Y.Max = -0.5, float64(len(groups))-0.5, 1.2*p.Y.Max // with room for the legend
	return nil
}

// shifted draws error bars over bars that stand beside their group's place.
type shifted struct {
	*plotter.YErrorBars
	offset vg.Length
}

func (s shifted) Plot(canvas draw.Canvas, p *plot.Plot) {
	canvas.Min.X += s.offset
	canvas.Max.X += s.offset
	s.YErrorBars.Plot(canvas, p)
}

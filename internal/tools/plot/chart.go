// Package plot draws the benchmark's reports as SVG, for the documents.
package plot

import (
	"fmt"
	"html"
	"io"
	"math"
	"strconv"
	"strings"
)

// The sizes of a chart's margins and of one row of its legend, in pixels.
const marginLeft, marginRight, marginTop, marginBottom, legendRow = 62, 18, 34, 44, 17

const (
	ink, faint, shade = "#222", "#ddd", "#f1e9dc"
	blue, orange      = "#1f5fa8", "#c2571a"
	green, grey       = "#2d8049", "#777"
)

type point struct{ x, y float64 }

// An axis has its ticks in ascending order, and runs from low to high.
type axis struct {
	low, high   float64
	ticks       []float64
	logarithmic bool
}

// linearAxis covers low to high, with a handful of round ticks.
func linearAxis(low, high float64) axis {
	high = max(high, low+1)
	unit := math.Pow(10, math.Floor(math.Log10((high-low)/7)))
	step := 10 * unit
	for _, factor := range []float64{5, 2, 1} {
		if (high-low)/(factor*unit) <= 7 {
			step = factor * unit
		}
	}
	a := axis{low: low, high: high}
	for i := math.Ceil(low / step); i*step <= high; i++ {
		a.ticks = append(a.ticks, i*step)
	}
	return a
}

// decadeAxis covers low to high with whole powers of ten.
func decadeAxis(low, high float64) axis {
	a := axis{logarithmic: true, low: math.Pow(10, math.Floor(math.Log10(low)))}
	a.ticks = []float64{a.low}
	for a.high = a.low; a.high < high || len(a.ticks) == 1; {
		a.high *= 10
		a.ticks = append(a.ticks, a.high)
	}
	return a
}

// place returns how far along the axis a value is, from 0 to 1.
func (a axis) place(value float64) float64 {
	value = min(max(value, a.low), a.high)
	if a.logarithmic {
		return math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return (value - a.low) / (a.high - a.low)
}

type style int

const (
	solid style = iota
	dashed
	dots
	rings
)

// A trace is one line or one set of marks. It is in the legend if it has a name.
type trace struct {
	name, colour string
	style        style
	points       []point
}

// A chart is a pair of axes and what is drawn between them.
type chart struct {
	title, xLabel string
	x, y          axis
	traces        []trace
	// The band from bandFrom to bandTo is shaded, if it has a name.
	band             string
	bandFrom, bandTo float64
}

// level returns a dashed line across the chart.
func (c *chart) level(name string, y float64) trace {
	return trace{name, grey, dashed, []point{{c.x.low, y}, {c.x.high, y}}}
}

// A canvas collects the elements of a drawing.
type canvas struct{ strings.Builder }

func (v *canvas) text(at point, anchor, colour, words string) {
	fmt.Fprintf(v, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", at.x, at.y, anchor, colour, html.EscapeString(words))
}

func (v *canvas) draw(colour string, s style, points ...point) {
	if s == dots || s == rings {
		fill := map[style]string{dots: colour, rings: "white"}[s]
		for _, p := range points {
			fmt.Fprintf(v, `<circle cx="%.1f" cy="%.1f" r="3.5" stroke="%s" fill="%s"/>`+"\n", p.x, p.y, colour, fill)
		}
		return
	}
	v.WriteString(`<polyline points="`)
	for _, p := range points {
		fmt.Fprintf(v, "%.1f,%.1f ", p.x, p.y)
	}
	fmt.Fprintf(v, `" fill="none" stroke="%s" stroke-width="1.4" stroke-dasharray="%s"/>`+"\n", colour, map[style]string{solid: "none", dashed: "5 4"}[s])
}

// chart draws c into the box of a size at a corner. Its legend goes below, in one row if the box is wide.
func (v *canvas) chart(c chart, corner, size point) {
	left := corner.x + marginLeft
	top := corner.y + marginTop
	width := size.x - marginLeft - marginRight
	height := size.y - marginTop - marginBottom
	at := func(p point) point { return point{left + width*c.x.place(p.x), top + height*(1-c.y.place(p.y))} }

	v.text(point{left, top - 14}, "start", ink, c.title)
	if c.band != "" {
		from := at(point{c.bandFrom, c.y.high})
		to := at(point{c.bandTo, c.y.high})
		fmt.Fprintf(v, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", from.x, top, to.x-from.x, height, shade)
		v.text(point{to.x + 4, top + 13}, "start", grey, c.band)
	}
	for _, y := range c.y.ticks {
		from := at(point{c.x.low, y})
		v.draw(faint, solid, from, at(point{c.x.high, y}))
		v.text(point{left - 6, from.y + 4}, "end", ink, number(y))
	}
	for _, x := range c.x.ticks {
		v.text(point{at(point{x, c.y.low}).x, top + height + 17}, "middle", ink, number(x))
	}
	v.text(point{left + width/2, top + height + 34}, "middle", ink, c.xLabel)

	entry := point{left, corner.y + size.y + 8}
	for _, t := range c.traces {
		var places []point
		for _, p := range t.points {
			places = append(places, at(p))
		}
		v.draw(t.colour, t.style, places...)
		if t.name != "" && len(places) > 0 {
			entry = v.legend(t, entry, left, left+width)
		}
	}
}

// legend draws one entry at a place, or in the next row if it would pass right. It returns the place for the next.
func (v *canvas) legend(t trace, at point, left, right float64) point {
	const sample, gap, perLetter = 18, 6, 7
	width := sample + 3*gap + perLetter*float64(len(t.name))
	if at.x > left && at.x+width > right {
		at = point{left, at.y + legendRow}
	}
	if t.style == dots || t.style == rings {
		v.draw(t.colour, t.style, point{at.x + sample/2, at.y - 4})
	} else {
		v.draw(t.colour, t.style, point{at.x, at.y - 4}, point{at.x + sample, at.y - 4})
	}
	v.text(point{at.x + sample + gap, at.y}, "start", ink, t.name)
	return point{at.x + width, at.y}
}

func (v *canvas) writeTo(out io.Writer, size point) error {
	_, err := fmt.Fprintf(out, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0f" height="%.0f" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
%s</svg>
`, size.x, size.y, v.String())
	return err
}

// number groups the thousands of a whole number with commas.
func number(x float64) string {
	if x == 0 {
		return "0" // Never -0.
	}
	if x != math.Trunc(x) || math.Abs(x) < 1000 {
		return strconv.FormatFloat(x, 'g', 3, 64)
	}
	return fmt.Sprintf("%s,%03.0f", number(math.Trunc(x/1000)), math.Abs(math.Mod(x, 1000)))
}

func highest(traces ...trace) (y float64) {
	for _, t := range traces {
		for _, p := range t.points {
			y = max(y, p.y)
		}
	}
	return y
}

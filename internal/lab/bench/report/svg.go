package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The picture's size, and the edges of the area inside the axes, in pixels.
const (
	width, height            = 760, 380
	left, right, top, bottom = 90, 640, 40, 330
)

// palette can be told apart with the common kinds of colour blindness.
var palette = []string{"#0072b2", "#b0b0b0", "#d55e00", "#009e73", "#e69f00", "#cc79a7", "#56b4e9", "#f0e442", "#000000", "#882255"}

type point struct{ x, y float64 }

type tick struct {
	at    float64
	label string
}

// axis runs from zero to max.
type axis struct {
	label string
	max   float64
	ticks []tick
}

// linear returns an axis with ticks at round numbers.
func linear(label string, limit float64) axis {
	a := axis{label: label, max: max(limit, 0.001)}
	step := math.Pow(10, math.Floor(math.Log10(a.max))-1)
	for _, factor := range []float64{2, 2.5, 2} {
		if a.max/step > 10 {
			step *= factor
		}
	}
	for i := 0.0; i*step <= a.max; i++ {
		a.ticks = append(a.ticks, tick{i * step, fmt.Sprintf("%.5g", i*step)})
	}
	return a
}

// plot is an SVG picture being drawn. Text that is not this package's own must be escaped first.
type plot struct {
	x, y   axis
	legend int
	svg    strings.Builder
}

func newPlot(title string, x, y axis) *plot {
	p := &plot{x: x, y: y}
	p.printf(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`, width, height)
	p.printf(`<rect width="100%%" height="100%%" fill="white"/>`)
	p.printf(`<text x="%d" y="24" font-size="15">%s</text>`, left, title)
	p.printf(`<text x="%d" y="%d" text-anchor="middle">%s</text>`, (left+right)/2, height-12, x.label)
	p.printf(`<text transform="translate(24 %d) rotate(-90)" text-anchor="middle">%s</text>`, (top+bottom)/2, y.label)
	for _, t := range x.ticks {
		at := p.pixel(point{t.at, 0}).x
		p.printf(`<path d="M%.1f %dV%d" stroke="#eee"/><text x="%.1f" y="%d" text-anchor="middle">%s</text>`, at, top, bottom, at, bottom+16, t.label)
	}
	for _, t := range y.ticks {
		at := p.pixel(point{0, t.at}).y
		p.printf(`<path d="M%d %.1fH%d" stroke="#eee"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`, left, at, right, left-6, at+4, t.label)
	}
	return p
}

// pixel holds what is beyond an axis at its end.
func (p *plot) pixel(at point) point {
	return point{left + (right-left)*min(at.x/p.x.max, 1), bottom - (bottom-top)*min(at.y/p.y.max, 1)}
}

// series adds a name to the legend and returns its colour.
func (p *plot) series(name string) string {
	colour, y := palette[p.legend], top+20*p.legend
	p.legend++
	p.printf(`<rect x="%d" y="%d" width="12" height="12" fill="%s"/><text x="%d" y="%d">%s</text>`, right+16, y, colour, right+34, y+10, name)
	return colour
}

func (p *plot) line(colour string, points ...point) {
	var path []string
	for _, at := range points {
		at = p.pixel(at)
		path = append(path, fmt.Sprintf("%.1f,%.1f", at.x, at.y))
	}
	p.printf(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, strings.Join(slices.Compact(path), " "), colour)
}

func (p *plot) dot(colour string, at point) {
	at = p.pixel(at)
	p.printf(`<circle cx="%.0f" cy="%.0f" r="1.5" fill="%s"/>`, at.x, at.y, colour)
}

func (p *plot) box(colour string, topLeft, bottomRight point) {
	from, to := p.pixel(topLeft), p.pixel(bottomRight)
	p.printf(`<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`, from.x, from.y, to.x-from.x, to.y-from.y, colour)
}

func (p *plot) printf(format string, args ...any) { fmt.Fprintf(&p.svg, format+"\n", args...) }

func (p *plot) String() string { return p.svg.String() + "</svg>\n" }

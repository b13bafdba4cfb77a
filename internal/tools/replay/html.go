package replay

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/xml"
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

//go:embed report.html
var pageText string

var page = template.Must(template.New("report").Parse(pageText))

// A diagram is what a BPMN file draws of one process.
type diagram struct {
	Process, ViewBox string
	Shapes           []shape
	// Edges has the points of each line.
	Edges []string
}

type bounds struct {
	X      float64 `xml:"x,attr"`
	Y      float64 `xml:"y,attr"`
	Width  float64 `xml:"width,attr"`
	Height float64 `xml:"height,attr"`
}

type shape struct {
	bounds
	ID                   string
	Different, Undecided int
	// Radius rounds the corners, and Points has those of a gateway.
	Radius, LabelX, LabelY float64
	Points                 string
}

// WriteHTML writes a page that needs no script and no other file. It draws each process that has a finding, as the candidate
// has it or else as it was recorded. Findings at elements which that diagram lacks are only in the table.
func (r *Report) WriteHTML(w io.Writer) error {
	var diagrams []diagram
	for _, id := range slices.Sorted(maps.Keys(r.files)) {
		if d, isDrawn := r.draw(r.files[id], r.files[id].process(id)); isDrawn {
			diagrams = append(diagrams, d)
		}
	}
	return page.Execute(w, map[string]any{"Report": r, "Diagrams": diagrams})
}

type plane struct {
	Shapes []struct {
		Element string `xml:"bpmnElement,attr"`
		Bounds  bounds
	} `xml:"BPMNShape"`
	Edges []struct {
		Element string   `xml:"bpmnElement,attr"`
		Points  []bounds `xml:"waypoint"`
	} `xml:"BPMNEdge"`
}

// draw uses the file's first plane that has any of the process. A collapsed subprocess has another.
func (r *Report) draw(f *file, model *bpmn.Process) (d diagram, isDrawn bool) {
	var drawn struct {
		Planes []plane `xml:"BPMNDiagram>BPMNPlane"`
	}
	if xml.NewDecoder(bytes.NewReader(f.xml)).Decode(&drawn) != nil {
		return d, false
	}
	for _, p := range drawn.Planes {
		d = r.drawPlane(p, model)
		if len(d.Shapes) > 0 {
			return d, true
		}
	}
	return d, false
}

func (r *Report) drawPlane(p plane, model *bpmn.Process) diagram {
	d := diagram{Process: model.ID}
	var extent []bounds
	for _, s := range p.Shapes {
		if e := model.Element(s.Element); e != nil {
			d.Shapes = append(d.Shapes, r.shapeOf(model, e, s.Bounds))
			extent = append(extent, s.Bounds)
		}
	}
	for _, edge := range p.Edges {
		if slices.ContainsFunc(model.Flows, func(flow *bpmn.Flow) bool { return flow.ID == edge.Element }) {
			d.Edges = append(d.Edges, points(edge.Points...))
			extent = append(extent, edge.Points...)
		}
	}
	// A shape that lies on or in another must be drawn after it.
	slices.SortStableFunc(d.Shapes, func(a, b shape) int { return cmp.Compare(b.Width*b.Height, a.Width*a.Height) })
	d.ViewBox = viewBox(extent)
	return d
}

func (r *Report) shapeOf(model *bpmn.Process, e *bpmn.Element, b bounds) shape {
	s := shape{bounds: b, ID: e.ID, Radius: 8, LabelX: b.X + b.Width/2, LabelY: b.Y + b.Height + 14}
	switch {
	case strings.HasSuffix(e.Type, "_GATEWAY"):
		middle := b.Y + b.Height/2
		s.Points = points(bounds{X: s.LabelX, Y: b.Y}, bounds{X: b.X + b.Width, Y: middle}, bounds{X: s.LabelX, Y: b.Y + b.Height}, bounds{X: b.X, Y: middle})
	case strings.HasSuffix(e.Type, "_EVENT"):
		s.Radius = b.Width / 2
	default:
		s.LabelY = b.Y + min(b.Height/2, 40)
	}
	for _, g := range r.Groups {
		switch {
		case g.Process != model.ID || g.Element != e.ID:
		case g.Verdict == Different:
			s.Different += g.Count
		default:
			s.Undecided += g.Count
		}
	}
	return s
}

func points(all ...bounds) (text string) {
	for _, p := range all {
		text += fmt.Sprintf("%g,%g ", p.X, p.Y)
	}
	return text
}

func viewBox(all []bounds) string {
	const margin = 50
	low := bounds{X: math.Inf(1), Y: math.Inf(1)}
	high := bounds{X: math.Inf(-1), Y: math.Inf(-1)}
	for _, b := range all {
		low = bounds{X: min(low.X, b.X), Y: min(low.Y, b.Y)}
		high = bounds{X: max(high.X, b.X+b.Width), Y: max(high.Y, b.Y+b.Height)}
	}
	return fmt.Sprint(low.X-margin, low.Y-margin, high.X-low.X+2*margin, high.Y-low.Y+2*margin)
}

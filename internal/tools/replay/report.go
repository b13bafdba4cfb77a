package replay

import (
	"cmp"
	"slices"
)

// A Verdict says why an instance does not count as the same.
type Verdict string

// The verdicts.
const (
	Different Verdict = "DIFFERENT"
	Undecided Verdict = "UNDECIDED"
)

// A Finding is where an instance first differs, or where replay could not go on. The element is empty for a whole instance.
type Finding struct {
	Verdict Verdict `json:"verdict"`
	Process string  `json:"processDefinitionId"`
	Element string  `json:"elementId"`
	Reason  string  `json:"reason"`
}

func different(process, element, reason string) *Finding {
	return &Finding{Different, process, element, reason}
}

func undecided(process, element, reason string) *Finding {
	return &Finding{Undecided, process, element, reason}
}

// An Example is the instance at the top of a call hierarchy.
type Example struct {
	BusinessID string `json:"businessId"`
	Key        uint64 `json:"processInstanceKey,string"`
}

// A Group is the instances that have one finding. Its examples are those with the lowest keys.
type Group struct {
	Finding
	Count    int       `json:"count"`
	Examples []Example `json:"examples"`
}

// A Report counts each call hierarchy once. Its groups have the differences first, and among those the largest.
type Report struct {
	Replayed  int `json:"replayed"`
	Same      int `json:"same"`
	Different int `json:"different"`
	Undecided int `json:"undecided"`
	// Unaffected counts those of the same that ran none of the candidate's files.
	Unaffected int      `json:"unaffected"`
	Groups     []*Group `json:"groups"`

	byFinding map[Finding]*Group
	// files has one for each process with a finding, to draw it.
	files map[string]*file
}

// add counts an instance, which is the same if f is nil. It keeps all examples if most is zero.
func (r *Report) add(f *Finding, example Example, most int) {
	r.Replayed++
	switch {
	case f == nil:
		r.Same++
		return
	case f.Verdict == Different:
		r.Different++
	default:
		r.Undecided++
	}
	g := r.byFinding[*f]
	if g == nil {
		g = &Group{Finding: *f}
		r.byFinding[*f] = g
		r.Groups = append(r.Groups, g)
	}
	g.Count++
	g.Examples = append(g.Examples, example)
	if most > 0 {
		g.sortExamples()
		g.Examples = g.Examples[:min(most, len(g.Examples))]
	}
}

func (g *Group) sortExamples() {
	slices.SortFunc(g.Examples, func(a, b Example) int { return cmp.Compare(a.Key, b.Key) })
}

func (r *Report) sort() {
	for _, g := range r.Groups {
		g.sortExamples()
	}
	slices.SortFunc(r.Groups, func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.Verdict, b.Verdict), b.Count-a.Count, cmp.Compare(a.Process, b.Process), cmp.Compare(a.Element, b.Element), cmp.Compare(a.Reason, b.Reason))
	})
}

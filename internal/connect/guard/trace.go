package guard

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// A Piece is a part of an input's text.
type Piece struct {
	Text   string
	Origin Origin
	// from is what has computed a piece of Data.
	from part
}

// An Origin says who has chosen a piece.
type Origin uint8

// The origins.
const (
	// Written stands in the model.
	Written Origin = iota
	// Secret has replaced a mark in what was written.
	Secret
	// Data was computed from variables, so anybody may have chosen it.
	Data
)

func join(pieces []Piece) string {
	var text strings.Builder
	for _, p := range pieces {
		text.WriteString(p.Text)
	}
	return text.String()
}

var (
	errAmbiguous = errors.New("it cannot be told which of its parts came from variables, since those have changed: " +
		"compute each in an input of its own, or activate the element again")
	errForeign = errors.New("it is not what the model makes of it, as after a migration: activate the element again")
)

// maxReadings bounds those of one text. Beyond it, only the branches that the variables lead to now are followed.
const maxReadings = 256

// A reading is one way in which the model may have made a value. It has one branch of each choice.
type reading struct {
	// parts are joined by +.
	parts []part
	// strays says that a condition now leads to another branch, and outdated that a computed part now gives another value.
	strays, outdated bool
}

// beginsBlurred reports whether two computed pieces come before any other text.
func beginsBlurred(pieces []Piece) bool {
	computed := 0
	for _, p := range pieces {
		if p.Origin == Data {
			computed++
		} else if p.Text != "" {
			break
		}
	}
	return computed > 1
}

type part struct {
	feel.Outline
	// now returns the JSON that a computed part gives now, or nil if that says nothing of what it gave.
	now   func() []byte
	scope Job
}

// readingsOf returns the ways in which an outline continues some readings.
func readingsOf(o feel.Outline, scope Job, begun []reading) []reading {
	now := sync.OnceValue(func() []byte { return valueIn(o, scope.readBy(o)) })
	switch o.Form {
	case feel.Sum:
		for _, operand := range o.Parts {
			begun = readingsOf(operand, scope, begun)
		}
		return begun
	case feel.Choice:
		var all []reading
		for i, branch := range o.Parts {
			strays := now() != nil && (string(now()) == "true") != (i == 0)
			for _, r := range readingsOf(branch, scope, begun) {
				r.strays = r.strays || strays
				all = append(all, r)
			}
		}
		if len(all) > maxReadings {
			all = slices.DeleteFunc(all, func(r reading) bool { return r.strays })
		}
		if len(all) > maxReadings {
			return nil
		}
		return all
	}
	continued := slices.Clone(begun)
	for i := range continued {
		continued[i].parts = append(slices.Clip(continued[i].parts), part{o, now, scope})
	}
	return continued
}

// Trace divides the text of an input by origin, fills in the secrets of the written pieces alone, and returns what
// render makes of the pieces.
//
// The engine has evaluated the input and kept only the result, in which a mark that a variable has brought in looks
// like the model's own. So the result is laid over the expression's outline, in each way that fits. If all of those
// come to the same, the origin does not matter. Otherwise the present variables must account for the whole text, so that
// the call is the one that the model would make of them, and must not account for it with fewer secrets too.
// They must also if it begins with two computed parts, since a URL's first is not escaped, and nothing else shows its end.
func (u *Use) Trace(outline feel.Outline, text string, scope Job, render func([]Piece) (string, error)) (string, error) {
	return u.trace(readingsOf(outline, scope, make([]reading, 1)), text, true, render)
}

func (u *Use) trace(readings []reading, text string, isURL bool, render func([]Piece) (string, error)) (string, error) {
	possible := u.outcomes(readings, text, false, render)
	if len(possible) == 0 {
		return "", errForeign
	}
	if agree(possible) && (!isURL || !slices.ContainsFunc(possible, func(o outcome) bool { return o.blurred })) {
		return possible[0].text, possible[0].err
	}
	accounted := u.outcomes(readings, text, true, render)
	present := slices.DeleteFunc(slices.Clone(accounted), func(o outcome) bool { return o.strays })
	if len(present) == 0 || !agree(present) || slices.ContainsFunc(accounted, func(o outcome) bool { return o.secrets < present[0].secrets }) {
		return "", errAmbiguous
	}
	return present[0].text, present[0].err
}

// An outcome is what one division of a text comes to.
type outcome struct {
	text    string
	err     error
	secrets int
	strays  bool
	blurred bool
}

func agree(all []outcome) bool {
	return !slices.ContainsFunc(all, func(o outcome) bool { return o.text != all[0].text || (o.err == nil) != (all[0].err == nil) })
}

// outcomes has two for each reading that fits: with its written parts as far left as they go, and as far right.
func (u *Use) outcomes(readings []reading, text string, byVariables bool, render func([]Piece) (string, error)) (all []outcome) {
	for _, r := range readings {
		for _, fromLeft := range []bool{true, false} {
			divided, fits := r.divide(text, byVariables, fromLeft)
			if !fits || byVariables && r.outdated {
				break
			}
			o := outcome{strays: r.strays}
			var pieces []Piece
			pieces, o.secrets, o.err = u.fillWritten(divided)
			o.blurred = beginsBlurred(pieces)
			if o.err == nil {
				o.text, o.err = render(pieces)
			}
			all = append(all, o)
		}
	}
	return all
}

func (u *Use) fillWritten(divided []Piece) (pieces []Piece, marks int, failure error) {
	for _, p := range divided {
		if p.Origin != Written {
			pieces = append(pieces, p)
			continue
		}
		filled, err := u.piecesOf(p.Text)
		pieces = append(pieces, filled...)
		marks += len(connector.SecretMark.FindAllStringIndex(p.Text, -1))
		failure = cmp.Or(failure, err)
	}
	return pieces, marks, failure
}

// divide cuts a text into the reading's parts. With byVariables, each computed part must be what it gives now, if that is known.
func (r reading) divide(text string, byVariables, fromLeft bool) (pieces []Piece, fits bool) {
	var open []int
	between := []string{""}
	for _, p := range r.parts {
		piece := Piece{Text: p.Text}
		isFixed := p.Form == feel.Written
		if !isFixed {
			piece = Piece{Origin: Data, from: p}
		}
		if !isFixed && byVariables && p.now() != nil {
			piece.Text, isFixed = Text(p.now())
			if !isFixed {
				return nil, false
			}
		}
		between[len(between)-1] += piece.Text
		if !isFixed {
			open = append(open, len(pieces))
			between = append(between, "")
		}
		if last := len(pieces) - 1; last >= 0 && pieces[last].Origin == Written && piece.Origin == Written {
			pieces[last].Text += piece.Text
		} else {
			pieces = append(pieces, piece)
		}
	}
	gaps, fits := gapsOf(text, between, fromLeft)
	for i, gap := range gaps {
		pieces[open[i]].Text = gap
	}
	return pieces, fits
}

// gapsOf returns what a text has apart from some fixed parts, of which it begins with the first and ends with the last.
func gapsOf(text string, fixed []string, fromLeft bool) (gaps []string, fits bool) {
	last := len(fixed) - 1
	if last == 0 {
		return nil, text == fixed[0]
	}
	rest, begins := strings.CutPrefix(text, fixed[0])
	rest, fits = strings.CutSuffix(rest, fixed[last])
	gaps = make([]string, last)
	for i := 1; i < last && fits; i++ {
		if fromLeft {
			gaps[i-1], rest, fits = strings.Cut(rest, fixed[i])
		} else if at := strings.LastIndex(rest, fixed[last-i]); at >= 0 {
			gaps[last-i] = rest[at+len(fixed[last-i]):]
			rest = rest[:at]
		} else {
			fits = false
		}
	}
	if fromLeft {
		gaps[last-1] = rest
	} else {
		gaps[0] = rest
	}
	return gaps, begins && fits
}

func mentionsSecret(o feel.Outline) bool {
	return connector.SecretMark.MatchString(o.Text) || slices.ContainsFunc(o.Parts, mentionsSecret)
}

package dmn

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A review finds what is valid in a file, but cannot mean what its author did. Only Warnings makes one, so it
// costs a shard nothing.
type review struct {
	feel.Review
	// known has the names that the file declares, or uses as variables beyond doubt.
	known map[string]bool
	// read has all the names that its expressions read.
	read map[string]bool
	// words are the names that stand alone in a cell. They are judged once the whole file is known.
	words []bareWord
}

type bareWord struct {
	owner, at         element
	what, typed, name string
}

const numeral = `\s*(-?\d+(?:\.\d+)?)\s*`

var (
	textOrComment = regexp.MustCompile("(?s)\"(?:[^\"\\\\]|\\\\.)*\"|`[^`]*`|/\\*.*?\\*/|//[^\\n]*")
	negated       = regexp.MustCompile(`(?s)^not\s*\((.*)\)$`)
	// In a list of numbers, none would begin with a zero or follow a comparison without a space.
	commaInNumber = regexp.MustCompile(`^[<>]=?` + numeral[:len(numeral)-len(`\s*`)] + `,\d+(,\d+)*(\.\d+)?$|^[-\d.,]*\d,0\d[\d.,]*$|^\d,\d{3}$`)
	unquotedDate  = regexp.MustCompile(`^([<>]=?)?\s*(\d{4}-\d\d?-\d\d?|\d\d?/\d\d?/\d{4})$`)
	difference    = regexp.MustCompile(`^` + numeral + `-` + numeral + `$`)
	listOfTwo     = regexp.MustCompile(`^\[` + numeral + `,` + numeral + `\]$`)
	interval      = regexp.MustCompile(`^[\[(\]]` + numeral + `\.\.` + numeral + `[\])\[]$`)
	// prose is what a person would type for a word, and no programmer for a variable or a sum.
	prose     = regexp.MustCompile(`^(\pL[\pL\pN]*)([-/ ][\pL\pN]+)*$`)
	camelCase = regexp.MustCompile(`^\p{Ll}[\p{Ll}\pN]*\p{Lu}`)
)

// note is told of every expression.
func (p *parser) note(c cellElement, what string, e *feel.Expression) {
	if p.review == nil {
		return
	}
	for _, failure := range p.review.Failures(e) {
		p.warn(c.element, "%s will fail: %s", what, failure)
	}
	for _, name := range e.Variables() {
		p.review.read[name] = true
		p.review.known[name] = p.review.known[name] || c.Tag != "inputEntry" && c.Tag != "outputEntry"
	}
}

// reviewCell looks at an entry of a rule. Its column's type may be nil.
func (p *parser) reviewCell(c cellElement, what string, e *feel.Expression, column *dataType) {
	if p.review == nil || e == nil {
		return
	}
	typeName := ""
	if column != nil {
		typeName = column.feelName
	}
	cell := strings.TrimSpace(textOrComment.ReplaceAllString(c.Text, `""`))
	if inner := negated.FindStringSubmatch(cell); inner != nil && c.Tag == "inputEntry" {
		cell = strings.TrimSpace(inner[1])
	}
	if mistake := misreadNumbers(cell, c.Tag == "inputEntry", typeName); mistake != "" {
		p.warn(c.element, "%s, %.60s, %s", what, cell, mistake)
	}
	ambiguous := map[string]bool{}
	for part := range strings.SplitSeq(cell, ",") {
		part = strings.TrimSpace(part)
		name := wordIn(part, e.Variables())
		if name != "" && !strings.ContainsAny(cell, "([{") && (slices.Contains([]string{"", "string", "boolean"}, typeName) || isKeyword(name)) {
			p.review.words = append(p.review.words, bareWord{p.owner, c.element, what, part, name})
			ambiguous[name] = true
		}
	}
	for _, name := range e.Variables() {
		p.review.known[name] = p.review.known[name] || len(ambiguous) == 0
	}
}

// wordIn returns the variable with which a part of a cell begins, if the part looks like prose.
func wordIn(part string, variables []string) string {
	if words := prose.FindStringSubmatch(part); words != nil && !camelCase.MatchString(part) {
		for _, name := range []string{part, words[1]} {
			if _, found := slices.BinarySearch(variables, name); found {
				return name
			}
		}
	}
	return ""
}

func isKeyword(name string) bool {
	return slices.Contains([]string{"true", "false", "null"}, strings.ToLower(name))
}

// misreadNumbers says how a cell of numbers is read, and what to write instead, if that cannot be what is meant.
func misreadNumbers(cell string, isTest bool, typeName string) string {
	pair := func(pattern *regexp.Regexp, text string) (low, high string, ascending bool) {
		found := pattern.FindStringSubmatch(text)
		if found == nil {
			return "", "", false
		}
		a, _ := strconv.ParseFloat(found[1], 64)
		b, _ := strconv.ParseFloat(found[2], 64)
		return found[1], found[2], a <= b
	}
	if unquotedDate.MatchString(cell) {
		return `is arithmetic, and not a date: write it like date("2031-06-01")`
	} else if !isTest {
		return ""
	} else if commaInNumber.MatchString(cell) {
		return "is several tests, because a comma separates tests: write numbers like 1000 and 2.5, or put a space after the comma"
	}
	if low, high, ascending := pair(listOfTwo, cell); ascending && (typeName == "number" || typeName == "") {
		return fmt.Sprintf("is a list of two numbers: write [%.20s..%.20s] for a range, or leave out the brackets for either number", low, high)
	}
	for part := range strings.SplitSeq(cell, ",") {
		if low, high, ascending := pair(difference, strings.TrimSpace(part)); ascending {
			return fmt.Sprintf("is a subtraction: write [%.20s..%.20s] for a range", low, high)
		} else if high, low, ascending := pair(interval, strings.TrimSpace(part)); high != "" && !ascending {
			return fmt.Sprintf("has a range that holds nothing: write %.20s before %.20s", low, high)
		}
	}
	return ""
}

// warnOfWords names the first word in each cell that is read as a variable of which the file knows nothing.
func (p *parser) warnOfWords(root *definitionsElement) {
	known := p.review.known
	for _, e := range root.Inputs {
		known[e.Name] = true
		known[e.Variable.Name] = true
	}
	for _, e := range root.Decisions {
		known[e.ID] = true
		known[e.Variable.Name] = true
	}
	var last bareWord
	for _, w := range p.review.words {
		if known[w.name] || w.what == last.what && w.owner == last.owner {
			continue
		}
		last = w
		remedy := fmt.Sprintf("write %.60q for the text, or declare the variable as input data", w.typed)
		if isKeyword(w.name) {
			remedy = "write " + strings.ToLower(w.name)
		}
		p.warnings.add(w.owner, w.at, "%s reads a variable %.60s, which the file does not declare: %s", w.what, w.name, remedy)
	}
}

package guard

import (
	"cmp"
	"encoding/base64"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A function that makes the beginning of a URL can cut, recode and join its variables in any way, so the result does not
// show which of its syntax they have brought. An experiment does: the function is evaluated again with one kind of
// syntax taken out of all strings but the address. If the result then has less of it, a variable has supplied that.

// A syntax is something that changes the meaning of a URL.
type syntax struct {
	count func(url string) int
	// remove returns a string that is like another, but cannot bring it.
	remove func(string) string
}

var syntaxes = []syntax{
	character("/"), character(`\`), character("?"), character("#"), character("&"), character("%"), character("@"),
	{countUpwardSegments, func(s string) string { return strings.ReplaceAll(cmp.Or(strings.TrimSpace(s), "x"), ".", "x") }},
	{countUpwardSegments, func(s string) string { return s + strings.Repeat("x", 64) }}, // A function may have cut all of it away.
}

func character(c string) syntax {
	return syntax{func(url string) int { return strings.Count(url, c) }, func(s string) string { return strings.ReplaceAll(s, c, "x") }}
}

var beforeQuery = regexp.MustCompile(`^[^?#]*`)

// IsUpward reports whether a segment of a path names what is above it.
func IsUpward(segment string) bool { return segment == "" || segment == "." || segment == ".." }

// In fruitful, each function finds something. No change of the variables is sure to bring that about.
type fruitful struct{ variables.Index }

// Replace implements feel.Experiment.
func (f fruitful) Replace(returned feel.Value) feel.Value {
	if text, isString := returned.(string); isString && IsUpward(text) {
		return "x"
	}
	if list, isList := returned.(feel.List); isList {
		replaced := make(feel.List, len(list))
		for i, item := range list {
			replaced[i] = item
			if _, isString := item.(string); isString {
				replaced[i] = f.Replace(item)
			}
		}
		return replaced
	}
	return returned
}

func countUpwardSegments(url string) (count int) {
	for segment := range strings.SplitSeq(afterScheme(beforeQuery.FindString(url)), "/") {
		if IsUpward(segment) {
			count++
		}
	}
	return count
}

func afterScheme(url string) string {
	if _, rest, found := strings.Cut(url, "://"); found {
		return rest
	}
	return url
}

// addressesTried bounds the experiments for a function that reads many addresses.
const addressesTried = 8

// MayBeMixed reports whether a function has made the piece, and more than one address may have given it the syntax of a URL.
func (p Piece) MayBeMixed() bool {
	o := p.from.Outline
	if p.Text == "" || o.Variable != "" || o.Alone == nil || o.Alone() != nil && len(o.Alone().Variables()) == 0 {
		return false
	}
	if now, _ := Text(p.from.now()); now != p.Text {
		return true
	}
	read := p.from.scope.readBy(o)
	with := func(change func(string) string) string {
		text, _ := Text(valueAt(o, mapStrings(read, change), time.Now()))
		return text
	}
	var addresses []string
	var isSelected bool
	mapStrings(read, func(s string) string {
		isSelected = isSelected || strings.TrimSpace(s) == strings.TrimSpace(p.Text)
		if strings.Contains(plain(s), "://") {
			addresses = append(addresses, s)
		}
		return s
	})
	if isSelected {
		return false
	}
	if filled, _ := Text(valueAt(o, fruitful{read}, time.Now())); countUpwardSegments(filled) < countUpwardSegments(p.Text) {
		return true
	}
	isAloneIn := func(kept ...string) bool {
		return !slices.ContainsFunc(syntaxes, func(s syntax) bool {
			count := s.count(p.Text)
			return count > 0 && s.count(with(s.removeExcept(kept))) < count
		})
	}
	if !strings.Contains(p.Text, "://") || strings.Contains(with(syntaxes[0].removeExcept(nil)), "://") {
		return !isAloneIn() // No variable is the address.
	}
	slices.SortFunc(addresses, func(a, b string) int { return cmp.Or(likeness(b, p.Text)-likeness(a, p.Text), cmp.Compare(a, b)) })
	addresses = slices.Compact(addresses)
	return !slices.ContainsFunc(addresses[:min(len(addresses), addressesTried)], func(address string) bool { return isAloneIn(address) })
}

func (s syntax) removeExcept(kept []string) func(string) string {
	return func(text string) string {
		switch decoded := plain(text); {
		case slices.Contains(kept, text):
			return text
		case decoded != text && s.remove(decoded) != decoded:
			return base64.StdEncoding.EncodeToString([]byte(s.remove(decoded)))
		}
		return s.remove(text)
	}
}

// plain undoes Base64, which can hide any syntax, and returns other text as it is.
func plain(text string) string {
	if decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil && len(decoded) > 0 && utf8.Valid(decoded) {
		return string(decoded)
	}
	return text
}

// likeness counts the bytes that two URLs begin with after their schemes.
func likeness(a, b string) (n int) {
	a = strings.ToLower(afterScheme(a))
	b = strings.ToLower(afterScheme(b))
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// mapStrings changes the names of members too, so that one which a variable selects is still found.
func mapStrings(read variables.Index, change func(string) string) variables.Index {
	changed := variables.Index{}
	for name, value := range read {
		changed[name] = mapScalars(value, func(scalar []byte, _ bool) []byte {
			if text, isString := Text(scalar); isString {
				return variables.AppendString(nil, []byte(change(text)))
			}
			return scalar
		})
	}
	return changed
}

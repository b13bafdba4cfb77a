package connector

import (
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// largestOutline bounds the outline of an input that others read, since each input can double the one before.
const largestOutline = 256

// joinInputs takes the inputs that only serve to compute later ones, as templates for particular services have them.
// What the author wrote in such an input counts as written wherever that is read.
func (r *reader) joinInputs(settings map[string]Setting, order []string) {
	type input struct {
		Setting
		name, variable string
		place          int
	}
	var used []input
	isRead := map[string]bool{}
	seen := map[string]bool{}
	lastSet := map[string]int{}
	for i, name := range slices.Backward(order) {
		variable, _, _ := strings.Cut(name, ".")
		lastSet[variable] = max(lastSet[variable], i+1)
		s, isSetting := settings[name]
		if seen[name] || !isSetting && (!isRead[variable] || r.fields[name] == "") {
			continue
		}
		seen[name] = true
		if !isSetting {
			s = r.setting(name)
		}
		used = append(used, input{s, name, variable, i + 1})
		for _, read := range s.variables() {
			isRead[read] = true
		}
	}

	earlier := map[string]feel.Outline{}
	hasSecret := map[string]bool{}
	for _, in := range slices.Backward(used) {
		marks := len(SecretMark.FindAllStringIndex(in.Source, -1))
		if marks > writtenSecrets(in.Outline) {
			r.note("a secret in %.100s is inside a call or a loop, where it is not replaced: join it to the rest with +", in.name)
		}
		j := joiner{earlier: earlier, hidden: map[string]int{}, joined: map[string]bool{}}
		in.Outline = j.join(in.Outline, func(variable string) bool { return lastSet[variable] >= in.place })
		mentions := marks > 0
		for _, read := range in.variables() {
			mentions = mentions || hasSecret[read]
			if hasSecret[read] && !j.joined[read] {
				r.note("the secret in %.100s is not replaced when %.100s reads that variable: write it there", read, in.name)
			}
		}
		if _, isSetting := settings[in.name]; isSetting {
			settings[in.name] = in.Setting
		}
		delete(earlier, in.variable)
		if in.name == in.variable && in.Outline.Form != feel.Computed && sizeOf(in.Outline) <= largestOutline {
			earlier[in.name] = in.Outline
		}
		hasSecret[in.variable] = hasSecret[in.variable] || mentions
	}
}

// A joiner puts the outlines of earlier inputs in the place of their names.
type joiner struct {
	earlier map[string]feel.Outline
	// hidden counts the entries of surrounding contexts, which go before an input of the same name.
	hidden map[string]int
	joined map[string]bool
}

// join also keeps a part from standing alone if it reads a name that a job's variables have in another meaning.
func (j joiner) join(o feel.Outline, differs func(name string) bool) feel.Outline {
	if known, ok := j.earlier[o.Variable]; ok && o.Variable != "" && j.hidden[o.Variable] == 0 {
		j.joined[o.Variable] = true
		return known
	}
	if alone := o.Alone; alone != nil {
		o.Alone = func() *feel.Expression {
			if alone() == nil || slices.ContainsFunc(alone().Variables(), differs) {
				return nil
			}
			return alone()
		}
	}
	for i := range o.Parts {
		entries := o.Names[:min(i, len(o.Names))]
		o.Parts[i] = j.join(o.Parts[i], func(name string) bool { return slices.Contains(entries, name) || differs(name) })
		if o.Form == feel.ContextOf {
			j.hidden[o.Names[i]]++
		}
	}
	for _, name := range o.Names {
		j.hidden[name]--
	}
	return o
}

// sizeOf counts the parts of an outline, but not far beyond largestOutline.
func sizeOf(o feel.Outline) int {
	size := 1
	for i := 0; i < len(o.Parts) && size <= largestOutline; i++ {
		size += sizeOf(o.Parts[i])
	}
	return size
}

func writtenSecrets(o feel.Outline) int {
	count := len(SecretMark.FindAllStringIndex(o.Text, -1))
	for _, part := range o.Parts {
		count += writtenSecrets(part)
	}
	return count
}

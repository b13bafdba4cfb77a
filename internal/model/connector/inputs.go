package connector

import (
	"maps"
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
	firstSet := map[string]int{}
	lastSet := map[string]int{}
	for i, name := range slices.Backward(order) {
		variable, _, _ := strings.Cut(name, ".")
		lastSet[variable] = max(lastSet[variable], i+1)
		firstSet[variable] = i + 1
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

	earlier := outlines{}
	hasSecret := map[string]bool{}
	for _, in := range slices.Backward(used) {
		marks := len(SecretMark.FindAllStringIndex(in.Source, -1))
		if marks > writtenSecrets(in.Outline) {
			r.note("a secret in %.100s is inside a call or a loop, where it is not replaced: join it to the rest with +", in.name)
		}
		j := joiner{earlier: earlier, hidden: map[string]int{}, joined: map[string]bool{}}
		j.comesLater = func(variable string) bool { return firstSet[variable] >= in.place }
		in.Outline = j.join(in.Outline, true, func(variable string) bool { return lastSet[variable] >= in.place && !j.comesLater(variable) })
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
		earlier.set(in.variable, in.name, in.Outline)
		hasSecret[in.variable] = hasSecret[in.variable] || mentions
	}
}

// outlines has those of inputs and of their members, by variable and then by a name such as a or a.b.
type outlines map[string]map[string]feel.Outline

// set records an input, and forgets what that replaces or changes.
func (all outlines) set(variable, name string, o feel.Outline) {
	if all[variable] == nil {
		all[variable] = map[string]feel.Outline{}
	}
	known := all[variable]
	maps.DeleteFunc(known, func(other string, _ feel.Outline) bool {
		return strings.HasPrefix(other+".", name+".") || strings.HasPrefix(name, other+".")
	})
	var add func(name string, o feel.Outline)
	add = func(name string, o feel.Outline) {
		known[name] = o
		for i, member := range o.Names {
			add(name+"."+member, o.Parts[i])
		}
	}
	if len(known)+sizeOf(o) <= largestOutline {
		add(name, o)
	}
}

// A joiner puts the outlines of earlier inputs in the place of their names.
type joiner struct {
	earlier outlines
	// hidden counts the entries of surrounding contexts, which go before an input of the same name.
	hidden map[string]int
	joined map[string]bool
	// comesLater reports whether this input, or one after it, is the first to set a variable.
	comesLater func(variable string) bool
}

// join also keeps a part from standing alone if it reads a name that a job's variables have in another meaning.
func (j joiner) join(o feel.Outline, begins bool, differs func(name string) bool) feel.Outline {
	variable, _, _ := strings.Cut(o.Variable, ".")
	known, ok := j.earlier[variable][o.Variable]
	// The job has the value of a computed input. How that came about matters only if a function has made the beginning of a URL.
	if ok && j.hidden[variable] == 0 && (known.Form != feel.Computed || begins && known.Variable == "") {
		j.joined[variable] = j.joined[variable] || known.Form != feel.Computed
		return known
	}
	if alone := o.Alone; alone != nil {
		o.Hidden = j.comesLater
		o.Alone = func() *feel.Expression {
			if alone() == nil || slices.ContainsFunc(alone().Variables(), differs) {
				return nil
			}
			return alone()
		}
	}
	for i := range o.Parts {
		entries := o.Names[:min(i, len(o.Names))]
		o.Parts[i] = j.join(o.Parts[i], begins && (i == 0 || o.Form != feel.Sum), func(name string) bool { return slices.Contains(entries, name) || differs(name) })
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

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// An instanceFilter holds the flags that select instances, for a list or for a batch operation.
type instanceFilter struct {
	process, state, businessID, element, errorPattern, signal string
	version                                                   int
	incident, hadIncident                                     bool
	endedAgo                                                  time.Duration
	variables                                                 []string
	// given reports whether a flag was given, for those whose zero value selects something too.
	given func(flag string) bool
}

func (f *instanceFilter) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	f.given = flags.Changed
	flags.StringVar(&f.process, "process", "", "only instances of this process")
	versionFlag(cmd, &f.version, "only instances of this `version` of their process")
	flags.StringVar(&f.state, "state", "", "only instances that are active, suspended, completed or terminated")
	flags.StringVar(&f.businessID, "business-id", "", "only instances with this business id, which children share")
	flags.StringVar(&f.element, "element", "", "only instances in which this element is active")
	flags.StringArrayVar(&f.variables, "variable", nil, "only instances with `NAME=VALUE`, where a value without quotes also matches that text")
	flags.BoolVar(&f.incident, "incident", false, "only instances that have an incident")
	flags.BoolVar(&f.hadIncident, "had-incident", false, "only instances that have or have had an incident of their own")
	flags.StringVar(&f.signal, "signal", "", "only instances that the signal with this `key` has reached")
	flags.StringVar(&f.errorPattern, "error", "", "only instances that have an incident with this message, where * stands for any text")
	flags.DurationVar(&f.endedAgo, "ended-ago", 0, "only instances that ended at least this long ago")
}

// members returns the filter as the REST API takes it.
func (f *instanceFilter) members() (map[string]any, error) {
	if !slices.Contains([]string{"", "active", "suspended", "completed", "terminated"}, strings.ToLower(f.state)) {
		return nil, fmt.Errorf("--state is %q: give active, suspended, completed or terminated", f.state)
	}
	filter := map[string]any{"processDefinitionId": f.process, "state": strings.ToUpper(f.state), "businessId": f.businessID, "elementId": f.element, "signalKey": f.signal}
	maps.DeleteFunc(filter, func(_ string, value any) bool { return value == "" })
	if f.version != 0 {
		filter["processDefinitionVersion"] = f.version
	}
	if f.errorPattern != "" {
		filter["hasIncident"] = true
		// Unlike errorMessage, this keeps a batch operation from resolving an instance's other incidents.
		filter["incidentErrorMessage"] = likePattern(f.errorPattern)
	}
	if f.given("incident") {
		filter["hasIncident"] = f.incident
	}
	if f.given("had-incident") {
		filter["hadIncident"] = f.hadIncident
	}
	if f.endedAgo < 0 {
		return nil, fmt.Errorf("--ended-ago is %s: give a duration that is not negative", f.endedAgo)
	}
	f.setLatestEnd(filter, time.Now())
	var variables []any
	for _, pair := range f.variables {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("--variable is %q: give NAME=VALUE", pair)
		}
		variables = append(variables, map[string]any{"name": strings.TrimSpace(name), "value": typedValue(strings.TrimSpace(value))})
	}
	if variables != nil {
		filter["variables"] = variables
	}
	return filter, nil
}

// backslashes finds those that escape something in a pattern, with what they escape, and each other one alone.
var backslashes = regexp.MustCompile(`\\[*?\\]?`)

// likePattern returns a comparison with a pattern in which a backslash that escapes nothing stands for itself, as in C:\data.
func likePattern(typed string) map[string]any {
	return map[string]any{"$like": backslashes.ReplaceAllStringFunc(typed, func(found string) string { return `\` + found[len(found)-1:] })}
}

// typedValue returns the comparison for a variable's value. Who types 12345 need not know whether it is stored as a number or as text.
func typedValue(text string) any {
	switch {
	case !json.Valid([]byte(text)):
		return quote(text)
	case strings.HasPrefix(text, `"`):
		return text
	}
	return map[string]any{"$in": []string{text, quote(text)}}
}

func quote(text string) string {
	var quoted strings.Builder
	encoder := json.NewEncoder(&quoted)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(text) // Any string can be encoded.
	return strings.TrimSpace(quoted.String())
}

// setLatestEnd turns --ended-ago into a date.
func (f *instanceFilter) setLatestEnd(filter map[string]any, now time.Time) {
	if f.given("ended-ago") {
		filter["endDate"] = map[string]any{"$lte": now.Add(-f.endedAgo)}
	}
}

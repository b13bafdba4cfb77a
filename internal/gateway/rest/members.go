package rest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/platform/spelling"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A request may have only the members that its type lists, since passing over a misspelt one would do something other than
// what was asked. The types also list those of Camunda's API that Millrace does not honour, as unsupported or as ignored.

// ignored is a member of Camunda's API whose value cannot change the outcome.
type ignored struct{}

func (*ignored) UnmarshalJSON([]byte) error { return nil }

// operationReference is a label for Camunda's exporters. Any body may have it.
const operationReference = "operationReference"

// unsupportedFilters are the members of Camunda's filters that no search has.
var unsupportedFilters = strings.Fields(`batchOperationId batchOperationKey deadline decisionEvaluationKey elementInstanceState
	hasElementInstanceIncident hasRetriesLeft inboundConnectorType incidentErrorHashCode isSuspended isTruncated
	messageSubscriptionKey messageSubscriptionType partitionId protectionMode subscriptionKey suspendedDate
	toolName worker`)

// isFilterField reports whether any filter of Camunda's or ours has a member. Generated clients send those that they do not use empty.
func isFilterField(name string) bool {
	for _, fields := range api.Fields {
		if fields[name] != 0 {
			return true
		}
	}
	return name == api.FieldOr || slices.Contains(unsupportedFilters, name)
}

// An unknownMember is a name that an object of a request may not have.
type unknownMember struct {
	// path leads to the object, and ends in a dot unless it is empty.
	path, name string
	known      []string
}

func (u *unknownMember) Error() string {
	return fmt.Sprintf("there is no member %.80q: %s", u.path+u.name, remedy(u.name, u.known))
}

// remedy says what to send in place of an unknown name.
func remedy(name string, known []string) string {
	if nearest := spelling.Nearest(name, slices.Values(known)); nearest != "" {
		return "did you mean " + nearest + "?"
	} else if len(known) == 0 {
		return "leave it out"
	}
	return "leave it out, or give one of " + strings.Join(known, ", ")
}

// findUnknown returns the first unknown member, at any depth, of compact JSON that is to be decoded as a type. A map or raw JSON, as for
// variables, may have any. It passes over values of the wrong kind, which the decoder refuses.
func findUnknown(value []byte, t reflect.Type, isBody bool) *unknownMember {
	if value[0] != '{' && value[0] != '[' || len(value) == len("[]") {
		return nil
	}
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return findUnknown(value, t.Elem(), isBody)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Struct && value[0] == '[':
		var items []json.RawMessage
		_ = json.Unmarshal(value, &items) // It is a list.
		for i, item := range items {
			if unknown := findUnknown(item, t.Elem(), false); unknown != nil {
				return unknown.within(fmt.Sprintf("[%d]", i))
			}
		}
	case kind == reflect.Struct && value[0] == '{' && !hasMethodsOf[json.Unmarshaler](t):
		members := plainMembersOf(t)
		for name, value := range variables.All(value) {
			if m := memberNamed(members, name); m != nil {
				if unknown := findUnknown(value, m.typ, false); unknown != nil {
					return unknown.within(m.name)
				}
			} else if !isBody || string(name) != operationReference {
				return &unknownMember{name: string(name), known: honouredNames(members)}
			}
		}
	}
	return nil
}

// findUnknownIn is findUnknown for any text.
func findUnknownIn(text []byte, t reflect.Type, isBody bool) *unknownMember {
	var compact bytes.Buffer
	if json.Compact(&compact, text) != nil {
		return nil
	}
	return findUnknown(compact.Bytes(), t, isBody)
}

func (u *unknownMember) within(step string) *unknownMember {
	if !strings.HasPrefix(u.path, "[") {
		step += "."
	}
	u.path = step + u.path
	return u
}

func memberNamed(members []member, name []byte) *member {
	for i := range members {
		if members[i].name == string(name) {
			return &members[i]
		}
	}
	return nil
}

func isHonoured(t reflect.Type) bool {
	return t != reflect.TypeFor[unsupported]() && t != reflect.TypeFor[ignored]()
}

func honouredNames(members []member) (names []string) {
	for _, m := range members {
		if isHonoured(m.typ) {
			names = append(names, m.name)
		}
	}
	return names
}

// checkQuery returns the error that URL.Query drops. In the API, it also refuses a parameter that is unknown or given twice.
func checkQuery(query string, inAPI bool, known []string) error {
	if first, _, _ := strings.Cut(query, "="); query == "" || !strings.ContainsAny(query, "&;%") && slices.Contains(known, first) {
		return nil
	}
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return fmt.Errorf("the query is malformed: %w", err)
	} else if !inAPI {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("this route has no query parameter %.80q: %s", name, remedy(name, known))
		} else if len(parameters[name]) > 1 {
			return fmt.Errorf("the query has %s more than once: give it once", name)
		}
	}
	return nil
}

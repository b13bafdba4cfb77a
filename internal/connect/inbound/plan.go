package inbound

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// An Input is a record or a request, as expressions see it.
type Input interface {
	// Eval computes an expression.
	Eval(*feel.Expression) (feel.Value, error)
	// Whole returns the JSON for a result variable.
	Whole() ([]byte, error)
}

// An Identity tells an input from others.
type Identity struct {
	// RequestID is that of its writes, unless the model derives its own. Digest is then stored with them.
	RequestID string
	Digest    uint64
	// IsUnique says that just its repeats have the same two. Otherwise the first is new each time, and the second
	// is that of every call with the same address and body.
	IsUnique bool
}

var (
	// ErrUnmatched says that an input meets no route's condition, and that not all of them allow that.
	ErrUnmatched = errors.New("it meets no activation condition: change one, or turn on consumeUnmatchedEvents")
	// ErrOnlyDormant goes with another error, which stands only if a census that is taken afterwards agrees.
	ErrOnlyDormant = errors.New("only a version without instances takes it")
)

// A Mask hides the secrets in the variables that a connector has made.
type Mask func(variables []byte, by connector.Result) []byte

// A verdict is what one element makes of an input.
type verdict struct {
	*element
	matches bool
	// isSent says that its write is made, if only for the waits that have been migrated from this version.
	isSent bool
	// isAlias says that it stands for an alias, and for no connector.
	isAlias bool
	write   Write
	// siblings are the waits beside it that get the input, and others is the result of inOtherVersions.
	siblings, others []*verdict
	// marks are its alternatives. taking, unless zero, is that of its write.
	marks  []uint64
	taking uint64
}

// Plan returns the writes for an input: one for each process or message that the routes lead to. mask may be nil.
func (routes *Routes) Plan(in Input, id Identity, mask Mask) (writes []Write, err error) {
	var ofOldVersion error
	var misses []miss
	verdicts := make([]verdict, len(routes.elements))
	for i := range verdicts {
		e := &routes.elements[i]
		w, matches, err := e.plan(in, id)
		if mask != nil {
			w.Variables = mask(w.Variables, e.Result)
		}
		verdicts[i] = verdict{element: e, matches: matches && err == nil, isSent: matches && err == nil, write: w}
		if err != nil && !e.Bystander {
			misses = append(misses, miss{e.Route, err})
		}
		switch {
		case e.Bystander:
		case err != nil && e.Standing == Latest:
			return nil, fmt.Errorf("%s: %w", e.Route, err)
		case err != nil && e.Standing == InUse:
			ofOldVersion = fmt.Errorf("%s: %w", e.Route, err) // The input may have a form that only later versions know.
		case verdicts[i].matches && !slices.ContainsFunc(writes, w.isSameAs):
			writes = append(writes, w)
		}
	}
	switch refusal := cmp.Or(ofOldVersion, routes.refusalOfUnmatched()); {
	case refusal == nil || IsWanted(writes):
	case len(writes) > 0:
		return nil, fmt.Errorf("%w; %w", refusal, ErrOnlyDormant)
	default:
		return nil, refusal
	}
	noteSiblings(verdicts)
	for i := range verdicts {
		if v := &verdicts[i]; v.sendForMigrated(verdicts, in, id) && !slices.ContainsFunc(writes, v.write.isSameAs) {
			writes = append(writes, v.write)
		}
	}
	verdicts, writes = withAliases(verdicts, writes)
	noteAlternatives(verdicts, id)
	for i := range writes {
		if !writes[i].Route.Plain {
			writes[i].address(verdicts, writes[:i], id)
		}
	}
	// Recall relies on this order, whichever of the older versions had instances at the last census.
	slices.SortStableFunc(writes, func(a, b Write) int { return cmp.Compare(b.precedence(), a.precedence()) })
	if len(writes) > 0 {
		writes[0].misses = misses
	}
	return writes, nil
}

// sendForMigrated reports whether an element passes over an input that it takes in another version, by another name or key.
// A wait that was migrated there has kept this one's, so that message is needed too.
func (v *verdict) sendForMigrated(verdicts []verdict, in Input, id Identity) bool {
	if v.matches || v.Bystander {
		return false
	}
	takers := slices.DeleteFunc(v.inOtherVersions(verdicts), func(other *verdict) bool { return !other.matches || other.Bystander })
	if len(takers) == 0 {
		return false
	}
	w, err := v.emptyWrite(in, id)
	isElsewhere := func(other *verdict) bool {
		return other.Message != v.Message || other.write.CorrelationKey != w.CorrelationKey
	}
	w.Route.Standing = Dormant
	v.write = w
	v.isSent = err == nil && slices.ContainsFunc(takers, isElsewhere)
	return v.isSent
}

// IsWanted reports whether a plan has more than writes for dormant versions.
func IsWanted(writes []Write) bool {
	return slices.ContainsFunc(writes, func(w Write) bool { return w.Route.IsLive() })
}

// refusalOfUnmatched goes by the latest versions, or else by the first element.
func (routes *Routes) refusalOfUnmatched() error {
	refusal := ErrUnmatched
	for _, e := range routes.elements {
		switch {
		case e.Bystander || e.Standing != Latest && refusal == nil:
		case e.DropUnmatched:
			refusal = nil
		default:
			return ErrUnmatched
		}
	}
	return refusal
}

func (r Route) plan(in Input, id Identity) (w Write, matches bool, err error) {
	if r.Condition != nil {
		holds, err := in.Eval(r.Condition)
		if err != nil {
			return w, false, fmt.Errorf("the activation condition: %w", err)
		}
		if holds != true {
			return w, false, nil
		}
	}
	w, err = r.emptyWrite(in, id)
	if err == nil {
		w.Variables, err = Variables(r.Result, in)
	}
	return w, true, err
}

// emptyWrite returns an input's write without its variables.
func (r Route) emptyWrite(in Input, id Identity) (w Write, err error) {
	w = Write{Route: r, ID: id.RequestID}
	if r.Plain {
		w.starts = append(w.starts, r.Definition)
	}
	if !r.Plain && r.CorrelationKey != nil {
		w.CorrelationKey, err = name(in, "correlation key", r.CorrelationKey)
	}
	if err == nil && r.MessageID != nil {
		w.ID, err = name(in, "message id", r.MessageID)
		w.origin = id.Digest
	}
	return w, err
}

func name(in Input, what string, e *feel.Expression) (string, error) {
	value, err := in.Eval(e)
	if err != nil {
		return "", fmt.Errorf("the %s: %w", what, err)
	}
	if number, ok := value.(feel.Number); ok {
		return number.String(), nil
	}
	text, _ := value.(string)
	if text == "" {
		return "", fmt.Errorf("the %s, %.100s, must be a number or a string that is not empty, and its type is %s", what, e, feel.TypeName(value))
	}
	return text, nil
}

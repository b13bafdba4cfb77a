package inbound

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// An Input is a record or a request, as expressions see it.
type Input interface {
	// Eval computes an expression.
	Eval(*feel.Expression) (feel.Value, error)
	// Whole returns the JSON for a result variable.
	Whole() ([]byte, error)
}

// A Write is a start or, if it has a Message, a publication.
type Write struct {
	ProcessID, Message, CorrelationKey string
	TimeToLive                         time.Duration
	ID                                 string
	Variables                          []byte
}

// ErrUnmatched says that an input meets no route's condition, and that not all of them allow that.
var ErrUnmatched = errors.New("it meets no activation condition: change one, or turn on consumeUnmatchedEvents")

// Plan returns the writes for an input: one for each process or message that the routes lead to. They have the given
// request id, unless the model derives its own.
func Plan(routes []Route, in Input, id string) (writes []Write, err error) {
	var ofOldVersion error
	for _, r := range routes {
		w, matches, err := r.plan(in, id)
		switch {
		case err != nil && r.Superseded:
			ofOldVersion = fmt.Errorf("%s: %w", r, err) // The input may have a form that only later versions know.
		case err != nil:
			return nil, fmt.Errorf("%s: %w", r, err)
		case matches && !slices.ContainsFunc(writes, w.hasTargetOf):
			writes = append(writes, w)
		}
	}
	switch {
	case len(writes) > 0:
		return writes, nil
	case ofOldVersion != nil:
		return nil, ofOldVersion
	case routes[0].DropUnmatched && !slices.ContainsFunc(routes, func(r Route) bool { return !r.DropUnmatched && !r.Superseded }):
		return nil, nil
	}
	return nil, ErrUnmatched
}

func (w Write) hasTargetOf(other Write) bool {
	return w.ProcessID == other.ProcessID && w.Message == other.Message && w.CorrelationKey == other.CorrelationKey
}

func (r Route) plan(in Input, id string) (w Write, matches bool, err error) {
	if r.Condition != nil {
		holds, err := in.Eval(r.Condition)
		if err != nil {
			return w, false, fmt.Errorf("the activation condition: %w", err)
		}
		if holds != true {
			return w, false, nil
		}
	}
	w = Write{Message: r.Message, TimeToLive: r.TimeToLive, ID: id}
	if r.Plain {
		w.ProcessID = r.Definition.ProcessID
	} else if r.CorrelationKey != nil {
		w.CorrelationKey, err = name(in, "correlation key", r.CorrelationKey)
	}
	if err == nil && r.MessageID != nil {
		w.ID, err = name(in, "message id", r.MessageID)
	}
	if err == nil {
		w.Variables, err = Variables(r.Result, in)
	}
	return w, true, err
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

// Send returns the key of the instance or the message, once the cluster has acknowledged it.
//
// The id stands for the input. So if the cluster knows it with other content, as after a new version or from an
// expression that reads the clock, the input has taken effect already. The key is then zero.
func (w Write) Send(ctx context.Context, c *client.Client) (key int64, err error) {
	if w.Message != "" {
		key, err = c.Publish(ctx, client.PublishRequest{Name: w.Message, CorrelationKey: w.CorrelationKey, TimeToLive: w.TimeToLive, Variables: w.Variables, RequestID: w.ID})
	} else {
		var started client.Started
		started, err = c.Start(ctx, client.StartRequest{ProcessID: w.ProcessID, Variables: w.Variables, RequestID: w.ID})
		key = started.InstanceKey
	}
	if client.CodeOf(err) == client.CodeRequestIDReused {
		return 0, nil
	}
	return key, err
}

// IsBad reports whether the cluster has refused a write for what it contains.
func IsBad(err error) bool {
	code := client.CodeOf(err)
	return code == client.CodeInvalidArgument || code == client.CodeTooLarge
}

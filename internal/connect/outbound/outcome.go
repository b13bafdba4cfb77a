package outbound

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A fault is a failure as an error expression sees it.
type fault struct {
	Code      string                     `json:"code,omitempty"`
	Message   string                     `json:"message"`
	Variables map[string]json.RawMessage `json:"variables,omitempty"`
	// retryAfter is zero unless the service has said that it is busy, and when to come back.
	retryAfter time.Duration
}

func (f *fault) Error() string { return f.Message }

// faultVariable is all that a failed attempt leaves, unless the model asks for more. It is local to the task, and would keep
// a result of the same name from the process.
const faultVariable = "millraceError"

// conclude turns what an action has returned into the job's result. All that goes to the cluster passes through here,
// and is masked.
func (c *call) conclude(response []byte, failure error) (any, error) {
	names := variables.IndexOf(response)
	var result, trace []byte
	var retryAfter time.Duration
	if failure == nil {
		names["response"] = response
		result, failure = inbound.Variables(c.Result, inbound.Document{Names: names, JSON: response})
	}
	if failure != nil {
		described, ok := errors.AsType[*fault](failure)
		if !ok {
			described = &fault{Message: failure.Error()}
		}
		retryAfter = described.retryAfter
		described.Message = c.secrets.MaskText(described.Message)
		result = variables.Append(nil, []byte("error"), inbound.JSON(described))
		trace = variables.Append(nil, []byte(faultVariable), inbound.JSON(described))
	}
	for name, value := range variables.All(result) {
		names[string(name)] = value
		if failure == nil && c.OnError != nil {
			names["response"] = variables.SetPath(names["response"], []string{string(name)}, value)
		}
	}
	names["job"] = fmt.Appendf(nil, `{"retries":%d}`, c.job.Retries)

	chosen, err := c.chosenError(names)
	if instead, ok := chosen.(ignored); ok {
		return instead.variables, nil
	}
	switch {
	case chosen != nil:
		return nil, chosen
	case err != nil:
		failure = errors.Join(fmt.Errorf("the error expression: %w", err), failure)
	case failure == nil:
		return c.secrets.MaskJSON(result, c.Result), nil
	case retryAfter > 0: // This can repeat without end, so it leaves no variable.
		return nil, &client.JobError{Message: c.secrets.MaskText(failure.Error()), Retries: max(c.job.Retries, 1), RetryBackOff: retryAfter}
	}
	return nil, &client.JobError{
		Message: c.secrets.MaskText(failure.Error()), Retries: max(c.job.Retries-1, 0), RetryBackOff: c.RetryBackOff, Variables: c.secrets.MaskJSON(trace, connector.Result{}),
	}
}

// ignored asks for the job to be completed all the same.
type ignored struct{ variables []byte }

func (ignored) Error() string { return "the error is ignored" }

// chosenError returns what the error expression asks for, if anything.
func (c *call) chosenError(names variables.Index) (chosen, err error) {
	if c.OnError == nil {
		return nil, nil
	}
	doc, err := inbound.Context(withErrorFunctions{inbound.Document{Names: names}}, c.OnError)
	if err != nil || len(doc) <= len("{}") {
		return nil, err
	}
	var asked struct {
		ErrorType, Code, ErrorCode, Message, ErrorMessage, Timeout, RetryBackoff guard.Word
		Variables                                                                json.RawMessage
		Retries                                                                  int64
	}
	if err := json.Unmarshal(doc, &asked); err != nil {
		return nil, errors.New("its retries must be a whole number")
	}
	switch text, _ := guard.Text(asked.Variables); {
	case text == "":
		asked.Variables = nil
	case asked.Variables[0] != '{':
		return nil, errors.New("its variables must be a context, as in {name: value}")
	}
	by := connector.Result{Expression: c.OnError}
	asked.Variables = c.secrets.MaskJSON(asked.Variables, by)
	message := c.secrets.MaskMessage(string(cmp.Or(asked.Message, asked.ErrorMessage)), by)
	switch code, _ := guard.Text(c.secrets.MaskJSON(inbound.JSON(cmp.Or(asked.Code, asked.ErrorCode)), by)); {
	case asked.ErrorType == connector.BPMNError && code != "":
		return &client.BPMNError{Code: code, Message: message, Variables: asked.Variables}, nil
	case asked.ErrorType == connector.IgnoreError:
		return ignored{asked.Variables}, nil
	case asked.ErrorType == connector.JobError:
		period, err := feel.ParsePeriod(string(cmp.Or(asked.RetryBackoff, asked.Timeout, "PT0S")))
		now := time.Now()
		until, _ := period.AddTo(now)
		if err != nil {
			return nil, errors.New(`the back-off of a jobError must be a duration, as in duration("PT30S")`)
		}
		retries := int32(min(max(asked.Retries, 0), math.MaxInt32))
		return &client.JobError{Message: message, Retries: retries, RetryBackOff: max(until.Sub(now), 0), Variables: asked.Variables}, nil
	}
	return nil, errors.New("it must give null, an ignoreError, a jobError, or a bpmnError that has a code")
}

type withErrorFunctions struct{ inbound.Document }

func (d withErrorFunctions) Eval(e *feel.Expression) (feel.Value, error) {
	series := feel.NewSeries(d.Names, time.Now())
	describing := func(errorType string, required int, parameters ...string) feel.Value {
		return feel.NewFunction(parameters, func(arguments []feel.Value) (feel.Value, error) {
			return series.Context(append([]string{"errorType"}, parameters...), append([]feel.Value{errorType}, arguments...))
		}).WithOptional(len(parameters) - required)
	}
	functions, err := series.Context([]string{connector.BPMNError, connector.JobError, connector.IgnoreError}, []feel.Value{
		describing(connector.BPMNError, 1, "errorCode", "errorMessage", "variables"),
		describing(connector.JobError, 1, "errorMessage", "variables", "retries", "retryBackoff"),
		describing(connector.IgnoreError, 0, "variables"),
	})
	if err != nil {
		return nil, err
	}
	series.Bind(functions)
	return series.Eval(e)
}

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
}

func (f *fault) Error() string { return f.Message }

// conclude turns what an action has returned into the job's result. All that goes to the cluster passes through here,
// and is masked.
func (c *call) conclude(response []byte, failure error) (any, error) {
	names := variables.IndexOf(response)
	var result []byte
	if failure == nil {
		names["response"] = response
		result, failure = inbound.Variables(c.Result, inbound.Document{Names: names, JSON: response})
	}
	if failure != nil {
		described, ok := errors.AsType[*fault](failure)
		if !ok {
			described = &fault{Message: failure.Error()}
		}
		described.Message = c.secrets.MaskText(described.Message)
		doc, _ := json.Marshal(described) // Its raw parts are valid.
		result = variables.Append(nil, []byte("error"), doc)
	}
	for name, value := range variables.All(result) {
		names[string(name)] = value
	}
	names["job"] = fmt.Appendf(nil, `{"retries":%d}`, c.job.Retries)

	switch chosen, err := c.chosenError(names); {
	case chosen != nil:
		return nil, chosen
	case err != nil:
		failure = errors.Join(fmt.Errorf("the error expression: %w", err), failure)
	case failure == nil:
		return c.secrets.MaskJSON(result), nil
	}
	return nil, &client.JobError{
		Message: c.secrets.MaskText(failure.Error()), Retries: max(c.job.Retries-1, 0), RetryBackOff: c.RetryBackOff, Variables: c.secrets.MaskJSON(result),
	}
}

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
		ErrorType, Code, ErrorCode, Message, ErrorMessage, Timeout guard.Word
		Variables                                                  json.RawMessage
		Retries                                                    int64
	}
	if err := json.Unmarshal(c.secrets.MaskJSON(doc), &asked); err != nil {
		return nil, errors.New("its retries must be a whole number")
	}
	message := c.secrets.MaskText(string(cmp.Or(asked.Message, asked.ErrorMessage)))
	switch code := string(cmp.Or(asked.Code, asked.ErrorCode)); {
	case asked.ErrorType == connector.BPMNError && code != "":
		return &client.BPMNError{Code: code, Message: message, Variables: asked.Variables}, nil
	case asked.ErrorType == connector.JobError:
		period, err := feel.ParsePeriod(string(cmp.Or(asked.Timeout, "PT0S")))
		now := time.Now()
		until, _ := period.AddTo(now)
		if err != nil {
			return nil, errors.New(`the timeout of a jobError must be a duration, as in duration("PT30S")`)
		}
		retries := int32(min(max(asked.Retries, 0), math.MaxInt32))
		return &client.JobError{Message: message, Retries: retries, RetryBackOff: max(until.Sub(now), 0), Variables: asked.Variables}, nil
	}
	return nil, errors.New("it must give null, a jobError, or a bpmnError that has a code")
}

type withErrorFunctions struct{ inbound.Document }

func (d withErrorFunctions) Eval(e *feel.Expression) (feel.Value, error) {
	series := feel.NewSeries(d.Names, time.Now())
	describing := func(errorType string, parameters ...string) feel.Value {
		return feel.NewFunction(parameters, func(arguments []feel.Value) (feel.Value, error) {
			return series.Context(append([]string{"errorType"}, parameters...), append([]feel.Value{errorType}, arguments...))
		}).WithOptional(len(parameters) - 1)
	}
	functions, err := series.Context([]string{connector.BPMNError, connector.JobError}, []feel.Value{
		describing(connector.BPMNError, "code", "message", "variables"),
		describing(connector.JobError, "message", "variables", "retries", "timeout"),
	})
	if err != nil {
		return nil, err
	}
	series.Bind(functions)
	return series.Eval(e)
}

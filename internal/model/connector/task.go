package connector

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A Task is an outbound connector.
type Task struct {
	Type string
	// Inputs are by their target, such as authentication.token. A variable of the process is never one by its name alone.
	Inputs map[string]Setting
	Result Result
	// OnError is the error expression, or nil.
	OnError      *feel.Expression
	RetryBackOff time.Duration
	// Problem is why the task cannot run, or nil.
	Problem error
}

// The functions that an error expression may call.
const (
	BPMNError = "bpmnError"
	JobError  = "jobError"
)

// AddTask reads a task whose job type is a connector's.
func (s *Set) AddTask(elementID, jobType string, inputs, headers Fields) {
	r := &reader{set: s, elementID: elementID, fields: inputs}
	task := &Task{Type: jobType}
	switch jobType {
	case HTTP:
		task.Inputs = r.httpInputs()
	case Kafka:
		task.Inputs = r.producerInputs()
	default:
		r.note("%.100s is not one of the connectors that Millrace runs: use the REST or Kafka connector, or run a worker for that job type", jobType)
		return
	}
	r.noteUnusedInputs(task)
	r.fields = headers
	r.take("elementTemplateId", "elementTemplateVersion")
	task.Result = Result{r.take("resultVariable"), r.expression(nil, "resultExpression")}
	task.OnError = r.expression(feel.Functions{BPMNError, JobError}, "errorExpression")
	task.RetryBackOff = r.duration("retryBackoff", 0)
	r.noteRest("header")
	task.Problem = r.problem()
	if s.Tasks == nil {
		s.Tasks = map[string]*Task{}
	}
	s.Tasks[elementID] = task
}

func (r *reader) httpInputs() map[string]Setting {
	r.require("url", "method")
	r.only("authentication.type", "choose None, API key, Basic, Bearer token or OAuth 2.0 with client credentials",
		"noAuth", "apiKey", "basic", "bearer", "oauth-client-credentials-flow")
	r.only("storeResponse", "turn it off, since Millrace stores no documents", "false")
	return r.settings("url", "method", "headers", "queryParameters", "body", "authentication", "storeResponse", "skipEncoding",
		"connectionTimeoutInSeconds", "readTimeoutInSeconds", "ignoreNullValues", "followRedirects", "groupSetCookieHeaders")
}

func (r *reader) producerInputs() map[string]Setting {
	r.require("topic.bootstrapServers", "topic.topicName", "message.value")
	r.refuseSchemas()
	settings := r.settings("authentication", "topic", "additionalProperties", "headers", "message")
	r.checkClientProperties(settings["additionalProperties"])
	return settings
}

// noteUnusedInputs passes over an input that only serves to compute another.
func (r *reader) noteUnusedInputs(task *Task) {
	for _, name := range slices.Sorted(maps.Keys(task.Inputs)) {
		input := task.Inputs[name]
		if input.Expression == nil {
			continue
		}
		for _, read := range input.Expression.Variables() {
			if SecretMark.MatchString(r.take(read)) {
				r.note("the secret in %.100s is not replaced when %.100s reads that variable: write it there", read, name)
			}
		}
		if len(SecretMark.FindAllStringIndex(input.Source, -1)) > writtenSecrets(input.Outline) {
			r.note("a secret in %.100s is inside a call or a loop, where it is not replaced: join it to the rest with +", name)
		}
	}
	r.noteRest("input")
}

func writtenSecrets(o feel.Outline) int {
	count := len(SecretMark.FindAllStringIndex(o.Text, -1))
	for _, part := range o.Parts {
		count += writtenSecrets(part)
	}
	return count
}

func (r *reader) duration(name string, otherwise time.Duration) time.Duration {
	word := r.word(name)
	text := r.take(name)
	if text == "" {
		return otherwise
	}
	period, err := feel.ParsePeriod(word)
	epoch := time.Unix(0, 0).UTC()
	end, ok := period.AddTo(epoch)
	if err != nil || !ok || end.Before(epoch) {
		r.refuse("%s %.40q is not a duration: write it like PT30S", name, text)
	}
	return end.Sub(epoch)
}

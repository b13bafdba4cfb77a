package connector

import (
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
	BPMNError   = "bpmnError"
	JobError    = "jobError"
	IgnoreError = "ignoreError"
)

// AddTask reads a task whose job type is a connector's. order has the inputs' targets as they follow each other.
func (s *Set) AddTask(elementID, jobType string, inputs Fields, order []string, headers Fields) {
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
	r.joinInputs(task.Inputs, order)
	r.noteRest("input")
	r.fields = headers
	if jobType == HTTP {
		r.noteMissedHeaders()
	}
	r.take("elementTemplateId", "elementTemplateVersion")
	task.Result = Result{r.take("resultVariable"), r.expression(nil, "resultExpression")}
	task.OnError = r.expression(feel.Functions{BPMNError, JobError, IgnoreError}, "errorExpression")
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
	r.only("storeResponse", "turn it off, or store the reply from a worker", "false")
	return r.settings(members("authentication", "type", "username", "password", "token", "apiKeyLocation", "name", "value",
		"oauthTokenEndpoint", "clientId", "clientSecret", "audience", "scopes", "clientAuthentication"), []string{
		"url", "method", "headers.*", "queryParameters.*", "body.*", "storeResponse", "skipEncoding", "ignoreNullValues", "followRedirects",
		"connectionTimeoutInSeconds", "readTimeoutInSeconds", "writeTimeoutInSeconds", "groupSetCookieHeaders",
	})
}

func (r *reader) producerInputs() map[string]Setting {
	r.require("topic.bootstrapServers", "topic.topicName", "message.value")
	r.refuseSchemas()
	settings := r.settings(connectionFields, []string{"headers.*", "message.key.*", "message.value.*"})
	r.checkClientProperties(settings["additionalProperties"])
	return settings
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

package bench

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A course is the life of instances whose process is neither the shipment's nor the storm's.
type course interface {
	start(it item) client.StartRequest
	story(it item, s stage) story
	// serve returns the result of a job, less the job's key, or an error if the instance can have no such job.
	serve(it item, job client.Job) (client.CompleteJobRequest, error)
}

// courseOf is nil for a shipment or a parcel in the storm.
func (w *workload) courseOf(it item) course {
	switch it.role {
	case returning:
		return returnCourse{w}
	case chained:
		return chainCourse{w}
	case mixed:
		return mixedCourse{w}
	}
	return nil
}

func (w *workload) startOf(it item, process string, doc []byte) client.StartRequest {
	return client.StartRequest{ProcessID: process, BusinessID: w.trackingNumber(it), RequestID: w.id(it, stepStart), Variables: doc}
}

func begun(start client.StartRequest) story {
	return story{{event: instanceStarted, requestID: start.RequestID, variables: start.Variables}}
}

func (s story) withJob(element string, result client.CompleteJobRequest) story {
	return append(s,
		milestone{event: jobCreated, element: element},
		milestone{event: jobCompleted, element: element, requestID: result.RequestID, variables: result.Variables})
}

func (s story) withMessage(message client.PublishRequest) story {
	return append(s, milestone{event: messageReceived, requestID: message.RequestID, variables: message.Variables})
}

func sameVariables(doc, want []byte) error {
	if !sameJSON(doc, want) {
		return fmt.Errorf("it came with variables %s, but %s were sent", doc, want)
	}
	return nil
}

// includes returns an error unless doc has each variable of want, with the same value.
func includes(doc, want []byte) error {
	if bytes.Equal(doc, want) {
		return nil
	}
	for name, value := range variables.All(want) {
		if found := variables.Get(doc, string(name)); !sameJSON(found, value) {
			return fmt.Errorf("the variable %s is %s instead of %s", name, found, value)
		}
	}
	return nil
}

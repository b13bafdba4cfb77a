package inbound

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/model/feel"
)

// quoting is an input on which each expression gives its own text.
type quoting struct{}

func (quoting) Eval(e *feel.Expression) (feel.Value, error) { return e.String(), nil }
func (quoting) Whole() ([]byte, error)                      { return []byte("{}"), nil }

func readingRoute(t *testing.T, processID, messageID string, key int64) Route {
	model := ct.Process(processID, ct.Start("", nil), ct.Hold("scan", ct.Fields{
		"inbound.type": connector.KafkaInbound, "topic.bootstrapServers": "kafka.example:9092", "topic.topicName": "scans",
		"correlationKeyExpression": "=key", "messageIdExpression": messageID,
	}))
	found, err := bpmn.Connectors("m.bpmn", processID, model)
	require.NoError(t, err)
	return Route{Event: found.Events[0], Definition: client.Definition{Key: key, ProcessID: processID, Version: 1}, NextVersion: 2}
}

// A message is not stored while one of its other ids is in use.
func TestARecordDoesNotDependOnTheMessageIDOfAnotherGroupsProcess(t *testing.T) {
	later := readingRoute(t, "q", "=value.parcel", 2)
	later.Bystander = true
	writes, err := Gather([]Route{readingRoute(t, "p", "=value.scan", 1), later}).Plan(quoting{}, Identity{RequestID: "r", IsUnique: true}, nil)
	require.NoError(t, err)
	require.Len(t, writes, 1)
	require.Empty(t, writes[0].audience.OtherIDs)
}

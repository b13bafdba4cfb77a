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
func (quoting) Content() []byte                             { return []byte("{}") }

func readingRoute(t *testing.T, processID, messageID string, key int64, standing Standing) Route {
	model := ct.Process(processID, ct.Start("", nil), ct.Hold("scan", ct.Fields{
		"inbound.type": connector.KafkaInbound, "topic.bootstrapServers": "kafka.example:9092", "topic.topicName": "scans",
		"correlationKeyExpression": "=key", "messageIdExpression": messageID,
	}))
	found, err := bpmn.Connectors("m.bpmn", processID, model)
	require.NoError(t, err)
	return Route{Event: found.Events[0], Definition: client.Definition{Key: key, ProcessID: processID, Version: int32(key)}, Standing: standing}
}

func idsOf(t *testing.T, routes *Routes) (ids []string) {
	writes, err := routes.Plan(quoting{}, Identity{RequestID: "r"}, nil)
	require.NoError(t, err)
	for _, w := range writes {
		ids = append(ids, w.ID)
	}
	return ids
}

func TestARecordDoesNotDependOnTheMessageIDOfAnotherGroupsProcess(t *testing.T) {
	later := readingRoute(t, "q", "=theirs", 2, Latest)
	later.Bystander = true
	require.Equal(t, []string{"own"}, idsOf(t, Gather([]Route{readingRoute(t, "p", "=own", 1, Latest), later})))
}

func TestARecordKeepsTheIDOfItsNotedEdition(t *testing.T) {
	edition := Gather([]Route{readingRoute(t, "p", "=old", 1, Latest)}).Edition
	latest := Gather([]Route{readingRoute(t, "p", "=old", 1, InUse), readingRoute(t, "p", "=new", 2, Latest)})
	noted, widened := latest.AsOf(edition)
	require.Equal(t, [][]string{{"new"}, {"old"}, {"old"}}, [][]string{idsOf(t, latest), idsOf(t, noted), idsOf(t, widened)})
}

func TestADeletedVersionGivesNoID(t *testing.T) {
	deleted := readingRoute(t, "p", "=new", 2, InUse)
	deleted.Deletion = Occupied
	require.Equal(t, []string{"old"}, idsOf(t, Gather([]Route{readingRoute(t, "p", "=old", 1, InUse), deleted})))
}

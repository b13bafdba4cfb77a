package millracetest_test

import (
	"testing"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/millracetest"
)

// Deploy fails the test if it is refused.
func TestAModelUnderTestMayChangeItsMessageID(t *testing.T) {
	engine := millracetest.New(t)
	for _, id := range []string{"", "=request.body.id"} {
		start := ct.Start("", ct.Fields{"inbound.type": "io.camunda:webhook:1", "inbound.context": "new", "messageIdExpression": id})
		engine.Deploy(client.Resource{Name: "p.bpmn", Content: ct.Process("p", start)})
	}
}

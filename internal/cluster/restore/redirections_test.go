package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func hook(more ...ct.Fields) ct.Fields {
	fields := ct.Fields{"inbound.type": "io.camunda:webhook:1", "inbound.context": "scan", "correlationKeyExpression": "=request.body.parcel", "messageTtl": "PT1M"}
	return ct.With(fields, ct.With(more...))
}

func when(condition string) ct.Fields { return ct.Fields{"activationCondition": condition} }

func waiting(message string, more ...ct.Fields) []byte {
	return ct.Process("p", ct.Start("", nil), ct.Catch(message, hook(more...)))
}

func twoEvents(first, second string) []byte {
	return ct.Process("p", ct.Start("", nil), ct.Catch("a", hook(when(first))), ct.Catch("b", hook(when(second))))
}

func starting(message string, more ...ct.Fields) []byte {
	return ct.Process("p", ct.Start(message, hook(more...)))
}

// catalogOf makes a change an hour. Each deploys a file, or deletes the version with a number.
func catalogOf(steps []any) *catalog.Map {
	changes := []*record.Change{catalog.Found(1, []*record.Member{{PeerAddress: "a", Machine: "a", Cores: 1}})}
	var version int32
	for i, step := range steps {
		c := &record.Change{LoggedAt: int64(i+1) * time.Hour.Milliseconds()}
		switch step := step.(type) {
		case []byte:
			version++
			d := &api.Definition{Key: uint64(version), ProcessId: "p", Version: version, ResourceName: "p.bpmn"}
			c.Sources = []*record.Source{{Xml: step, Processes: []*record.Deployed{{Definition: d}}}}
		case int:
			c.Deleted = uint64(step)
		}
		changes = append(changes, c)
	}
	return new(catalog.Map).With(changes...)
}

func TestOnlyAChangeThatMovesCallsIsARedirection(t *testing.T) {
	byBooking := ct.Fields{"correlationKeyExpression": "=request.body.booking"}
	plain := ct.Process("p", ct.Start("", nil))
	for name, c := range map[string]struct {
		steps  []any
		change string
	}{
		"another condition and mapping":  {steps: []any{waiting("a", when("=n > 1")), waiting("a", when("=n > 0"), ct.Fields{"resultVariable": "call"})}},
		"a renaming with the webhook":    {steps: []any{waiting("a"), waiting("b", ct.Fields{"inbound.context": "moved"})}},
		"two events that stay":           {steps: []any{twoEvents("=n = 1", "=n = 2"), plain, twoEvents("=n = 1", "=n = 2"), 3, 1}},
		"a removed event":                {steps: []any{twoEvents("=n = 1", "=n = 2"), waiting("a", when("=n = 1"))}},
		"a narrowed event":               {steps: []any{twoEvents("", "=n = 2"), twoEvents("=n = 1", "=n = 2")}},
		"the unused key of a start":      {steps: []any{starting(""), starting("", byBooking)}},
		"a renamed wait":                 {[]any{waiting("a"), waiting("b")}, "deployment of version 2"},
		"a renamed start":                {[]any{starting("a"), starting("b")}, "deployment of version 2"},
		"a start that gets a message":    {[]any{starting(""), starting("a")}, "deployment of version 2"},
		"another key":                    {[]any{waiting("a"), waiting("a", byBooking)}, "deployment of version 2"},
		"another id":                     {[]any{waiting("a"), waiting("a", ct.Fields{"messageIdExpression": "=request.body.n"})}, "deployment of version 2"},
		"conditions that change sides":   {[]any{twoEvents("=n = 1", "=n = 2"), twoEvents("=n = 2", "=n = 1")}, "deployment of version 2"},
		"by way of no connector":         {[]any{waiting("a"), plain, waiting("b")}, "deployment of version 3"},
		"by way of a deletion":           {[]any{waiting("a"), 1, waiting("b")}, "deployment of version 2"},
		"a deletion that undoes it":      {[]any{starting("a"), starting("b"), 2}, "deletion of version 2"},
		"harmless changes that follow":   {[]any{waiting("a"), waiting("b"), waiting("b"), 1, plain}, "deployment of version 2"},
		"a start with another id":        {[]any{starting(""), starting("", ct.Fields{"messageIdExpression": "=request.body.n"})}, "deployment of version 2"},
		"a condition widened afterwards": {[]any{waiting("a"), waiting("b", when("=n = 1")), waiting("b")}, "deployment of version 3"},
	} {
		t.Run(name, func(t *testing.T) {
			last, err := LastRedirection(catalogOf(c.steps), func(source *record.Source, _ *catalog.Definition) ([]byte, error) { return source.Xml, nil })
			require.NoError(t, err)
			if c.change == "" {
				require.Zero(t, last)
				return
			}
			require.Contains(t, last, c.change)
		})
	}
}

package bpmn

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// places are the columns of the table of events. Each sketch has a place for the event's properties.
var places = []string{
	"e: startEvent%s\ne -> end",
	"sub: eventSubProcess\n  e: startEvent%s\nstart -> end",
	"sub: eventSubProcess\n  e: startEvent; non-interrupting%s\nstart -> end",
	"e: intermediateCatchEvent%s\nstart -> e -> end",
	"t: subProcess\n  inner-start -> inner-end\ne: boundaryEvent; on t%s\nstart -> t\ne -> end",
	"t: subProcess\n  inner-start -> inner-end\ne: boundaryEvent; on t; non-interrupting%s\nstart -> t\ne -> end",
	"e: intermediateThrowEvent%s\nstart -> e",
	"e: endEvent%s\nstart -> e",
}

const catchPlace, boundaryPlace, throwPlace = 3, 4, 6

func eventSketch(event string, place int) []byte {
	properties := map[string]string{
		"message": "; message m =key", "signal": "; signal s", "timer": "; date 2030-01-01T00:00:00Z", "error": "; error x",
		"escalation": "; escalation x", "compensation": "; compensate", "link": "; link l", "terminate": "; terminate", "conditional": "; when =ready",
	}[event]
	text := fmt.Sprintf(places[place], properties)
	switch {
	case event == "message" && place >= throwPlace:
		text = fmt.Sprintf(places[place], properties+"; job send")
	case event == "compensation" && place == boundaryPlace:
		text = "t: serviceTask; job t; undo u\nu: serviceTask; job u; handler\nstart -> t"
	case event == "link" && (place == catchPlace || place == throwPlace):
		text = "from: intermediateThrowEvent; link l\nto: intermediateCatchEvent; link l\nstart -> from\nto -> end"
	}
	return bpmntest.Sketch("p", text)
}

func TestTheTableOfEventsIsTrue(t *testing.T) {
	document, err := os.ReadFile("../../../docs/coverage.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(document), "|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	require.Contains(t, table, "| none |")
	for row := range strings.Lines(table) {
		cells := strings.Fields(strings.ReplaceAll(row, "|", ""))
		require.Len(t, cells, 1+len(places))
		for place, cell := range cells[1:] {
			if _, err := Parse("p.bpmn", eventSketch(cells[0], place)); (err == nil) != (cell == "yes") {
				t.Errorf("%s in column %d is marked %q, and the parser says: %v", cells[0], place+1, cell, err)
			}
		}
	}
}

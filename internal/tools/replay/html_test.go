package replay

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestThePageMarksTheElementAndKeepsTextAsText(t *testing.T) {
	e := newEngine(t, &api.Resource{Name: "shipment.bpmn", Content: models.Shipment})
	e.start("shipment", "<script>", `{}`)
	changed := bytes.Replace(models.Shipment, []byte(`type="book-carrier"`), []byte(`type="book"`), 1)
	var page strings.Builder
	require.NoError(t, e.replay(e.config(&api.Resource{Name: "shipment.bpmn", Content: changed})).WriteHTML(&page))
	require.Regexp(t, `(?s)<g data-element="book-carrier" class="undecided">\s*<rect x="175" y="30" width="100" height="80"[^g]*1 undecided`, page.String())
	require.Contains(t, page.String(), `<g data-element="routed" class="">`)
	require.Contains(t, page.String(), "<polyline points=")
	require.Contains(t, page.String(), "&lt;script&gt;")
	require.NotContains(t, page.String(), "<script")
}

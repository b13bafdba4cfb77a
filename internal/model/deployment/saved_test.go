package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAModelInUTF16DeploysLikeACleanOne(t *testing.T) {
	clean := bpmntest.Sketch("p", "start -> end")
	saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(clean)
	require.NoError(t, err)
	sources, err := Parse([]*api.Resource{{Name: "p.bpmn", Content: saved}})
	require.NoError(t, err)
	require.Equal(t, clean, sources[0].Xml)
}

func TestAFileWithAnotherKindsNameIsToldSo(t *testing.T) {
	_, err := Parse([]*api.Resource{
		{Name: "fee.dmn.xml", Content: []byte(`<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/"/>`)},
		{Name: "review.json", Content: []byte(`{"id": "review"}`)},
	})
	require.ErrorContains(t, err, "fee.dmn.xml:1: this is DMN and not BPMN")
	require.ErrorContains(t, err, "review.json:1: this is JSON and not BPMN")
}

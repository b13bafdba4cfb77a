package consumer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/model/feel"
)

func TestARecordsFieldsCanAlsoBeReadFromResponse(t *testing.T) {
	e, err := feel.Compile(`key + value.id + response.key + response.value.id`)
	require.NoError(t, err)
	got, err := (&recordInput{Record: &kgo.Record{Key: []byte("k"), Value: []byte(`{"id":"7"}`)}}).Eval(e)
	require.NoError(t, err)
	require.Equal(t, "k7k7", got)
}

package replay

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAPageOfAJournalIsDecodedAsTheAPIEncodesIt(t *testing.T) {
	deep := []byte(`{"a":` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}`)
	body, err := json.MarshalIndent(rest.Journal{JournalVersion: 9, Ended: true, Events: []rest.Event{{
		Version: 2, Type: "JOB_FAILED", Time: "1970-01-01T00:00:01.002Z", ElementID: "é", RequestID: "r", Variables: deep, Local: true,
		Subject: rest.Subject{Key: 1 << 62, Name: `a"b`, CorrelationKey: "<k>", DueAt: "1970-01-01T00:00:03.000Z", Retries: 4, ErrorMessage: "x\ny"},
	}}}, "", " ")
	require.NoError(t, err)
	page, err := decodeJournal(body)
	require.NoError(t, err)
	require.True(t, proto.Equal(&api.Journal{JournalVersion: 9, Ended: true, Events: []*api.Event{{
		Version: 2, Type: "JOB_FAILED", Time: 1002, ElementId: "é", RequestId: "r", Variables: deep, Local: true,
		Key: 1 << 62, Name: `a"b`, CorrelationKey: "<k>", DueAt: 3000, Retries: 4, ErrorMessage: "x\ny",
	}}}, page), page)

	for _, other := range []string{"", "<html>", "[]", "{}", `{"journalVersion":1,"events":7}`, `{"journalVersion":1,"events":[7]}`, `{"journalVersion":1,"events":[{"time":7}]}`} {
		_, err := decodeJournal([]byte(other))
		require.Error(t, err, other)
	}
}

package record

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var layout = &Layout{Nodes: []Node{{ID: 1, Address: "a:8080"}, {ID: 2, Address: "b:8080"}}}

func TestLoadGivesBackWhatWasWrittenInOrder(t *testing.T) {
	var file bytes.Buffer
	w := NewWriter(&file)
	want := &Record{Run: Run{Seed: 7}, Layouts: []*Layout{layout}, Audit: Audit{Began: 1, Ended: 2}}
	w.Write(Entry{Run: &want.Run})
	w.Write(Entry{Layout: layout})
	for i := range linesPerBatch + 10 {
		want.Calls = append(want.Calls, &Call{Request: Request{Op: Start}, Key: Key(1<<63 - 1 - i)})
		w.Write(Entry{Call: want.Calls[i]})
	}
	require.NoError(t, w.Flush())
	_, err := Load(bytes.NewReader(file.Bytes()))
	require.ErrorContains(t, err, "ends before its audit")

	w.Write(Entry{Audit: &want.Audit})
	require.NoError(t, w.Flush())
	got, err := Load(&file)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestFaultLog(t *testing.T) {
	const span = `"from":"2030-01-01T00:00:00Z","until":"2030-01-01T00:00:05.5Z"`
	r := &Record{Layouts: []*Layout{layout}}
	require.NoError(t, r.AddFaults(strings.NewReader(`{`+span+`,"kind":"partition","nodes":["a:8080"],"peers":["b:8080"]}`+"\n")))
	require.Equal(t, "00:00:00.000000 to 00:00:05.500000 partition a:8080 against b:8080", r.Faults[0].String())

	// A fault that is silently ignored would turn an outage into a violation.
	for line, complaint := range map[string]string{
		`{` + span + `,"kind":"crash","nodes":["a:8080"]}`: `the kind is "crash"`,
		`{` + span + `,"kind":"kill","nodes":["c:8080"]}`:  `no node "c:8080"`,
		`{` + span + `,"kind":"kill","node":"a:8080"}`:     `unknown field "node"`,
		`{` + span + `,"kind":"kill"}`:                     `list the "nodes"`,
		`{"kind":"kill","nodes":["a:8080"]}`:               `give "from"`,
	} {
		require.ErrorContains(t, r.AddFaults(strings.NewReader(line)), complaint)
	}
}

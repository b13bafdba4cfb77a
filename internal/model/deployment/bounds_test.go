package deployment

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// FuzzDescriptionIsBounded has many processes share some messages. Every node keeps the description of a deployment in memory.
func FuzzDescriptionIsBounded(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		anyOf := func(choices ...int) int { return choices[random.IntN(len(choices))] }
		processes := anyOf(1, 240, 1000)
		messages := anyOf(1, 10)
		length := anyOf(10, 250, 60_000)
		xml := []byte(`<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0">`)
		for m := range messages {
			xml = fmt.Appendf(xml, `<message id="m%d" name='="%[1]d%s" + kind'><extensionElements><z:subscription correlationKey="=k"/></extensionElements></message>`,
				m, strings.Repeat("x", length))
		}
		for p := range processes {
			xml = fmt.Appendf(xml, `<process id="p%d" isExecutable="true"><startEvent id="s%[1]d"/>`, p)
			for m := range messages {
				xml = fmt.Appendf(xml, `<receiveTask id="r%d-%d" messageRef="m%[2]d"/>`, p, m)
			}
			xml = append(xml, "</process>"...)
		}
		sources, err := ParseFor("acme", []*api.Resource{file("many.bpmn", append(xml, "</definitions>"...))})
		if err != nil {
			require.Greater(t, processes*messages*length, 900_000)
			require.ErrorContains(t, err, "deploy fewer processes at once")
			return
		}
		require.Less(t, sources[0].SizeVT()-len(xml), 3<<19)
	})
}

package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACoreOfVersion2GetsTheJoinsOfItsPagesCounted(t *testing.T) {
	h := newHarness(t, sketch(t, `
each: subProcess; each n =[1,2,3]
  work: serviceTask; job work
  join: parallelGateway
  inner-start -> work -> join
  inner-start -> join
  stuck: serviceTask; job stuck; each m ="no list"
  inner-start -> stuck
start -> each`))
	_, refusal := h.start(nil)
	require.Nil(t, refusal)
	want := factsOf(h.live)
	require.Equal(t, 3, want[Fact{TokenAtJoin, h.model.Element("join").Index}])

	rows := &memoryPages{rows: map[PageKey]string{}}
	limits := PageLimits{Children: 2, Bytes: 100}
	core := h.live.Save(rows, limits)
	r := reader{data: core}
	old := appendNumbers(nil, r.uint(), r.uint(), r.uint())
	var sums []uint64
	for range r.uint() {
		if sum := []uint64{r.uint(), r.uint(), r.uint()}; FactKind(sum[0]) < TokenAtJoin {
			sums = append(sums, sum...)
		}
	}
	old = append(appendNumbers(appendNumbers(old, uint64(len(sums)/3)), sums...), r.data[r.at:]...)

	inst, err := Open(testKey, h.model, old, rows)
	require.NoError(t, err)
	require.Equal(t, want, factsOf(inst))
	require.Equal(t, core, inst.Save(rows, limits))
}

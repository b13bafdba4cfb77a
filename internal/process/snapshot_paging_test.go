package process

import (
	"bytes"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// memoryPages is a PageStore that adds up its charges.
type memoryPages struct {
	rows    map[PageKey]string
	charged int
	reopen  func() *Instance
}

func (m *memoryPages) Get(key PageKey) []byte {
	if row, found := m.rows[key]; found {
		return []byte(row)
	}
	return nil
}

func (m *memoryPages) Scan(from PageKey, visit func(uint64, []byte) bool) {
	var numbers []uint64
	for key := range m.rows {
		if key.Kind == from.Kind && key.Group == from.Group && key.Number >= from.Number {
			numbers = append(numbers, key.Number)
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		if !visit(number, m.Get(PageKey{from.Kind, from.Group, number})) {
			return
		}
	}
}

func (m *memoryPages) Reopen() *Instance                 { return m.reopen() }
func (m *memoryPages) Put(key PageKey, value []byte)     { m.rows[key] = string(value) }
func (m *memoryPages) Delete(key PageKey)                { delete(m.rows, key) }
func (m *memoryPages) Charge(_ PageKey, rows, bytes int) { m.charged += 1 + rows + bytes }

// pagedReplicas are two paged copies of a harness's instance, which save at the same versions. The warm one
// stays in memory, and the cold one is opened anew for each step. Their limits are so low that almost
// every scope is crowded, and almost every variable is a blob.
type pagedReplicas struct {
	warm, saved        *Instance
	warmRows, coldRows memoryPages
	// core is that of the last Save, of the instance saved, and since is the journal after it.
	core, since []byte
	// followed is how much of the harness's journal they have.
	followed int
}

func (p *pagedReplicas) openCold(h *harness) *Instance { return p.open(h, &p.coldRows) }

func (p *pagedReplicas) open(h *harness, rows *memoryPages) *Instance {
	inst := h.blank()
	if p.core != nil {
		var err error
		inst, err = Open(testKey, p.saved.Model, p.core, rows)
		require.NoError(h.t, err)
		h.configured(inst)
	}
	require.NoError(h.t, inst.Replay(p.since))
	return inst
}

// catchUp replays the steps that the harness has taken without checks.
func (p *pagedReplicas) catchUp(h *harness) {
	if p.warm == nil {
		p.warm = h.blank()
		for _, rows := range []*memoryPages{&p.warmRows, &p.coldRows} {
			rows.rows = map[PageKey]string{}
			rows.reopen = func() *Instance { return p.open(h, rows) }
		}
	}
	steps := bytes.Clone(h.journal[p.followed:])
	require.NoError(h.t, p.warm.Replay(steps))
	p.since = append(p.since, steps...)
	p.followed = len(h.journal)
}

// check has both copies take an input, which the harness's instance has taken with some step and work.
func (p *pagedReplicas) check(h *harness, in input, c Cause, step []byte, work int) {
	p.catchUp(h)
	p.warmRows.charged = 0
	p.coldRows.charged = 0
	cold := p.openCold(h)
	for _, inst := range []*Instance{p.warm, cold} {
		runner := h.otherRunner()
		_, taken, _ := in(runner, inst, c)
		require.True(h.t, bytes.Equal(step, taken), "a paged instance took another step")
		require.Equal(h.t, work, runner.Work(), "a paged instance counted other work")
		require.Equal(h.t, counts(h.live), counts(inst))
		require.Equal(h.t, h.live.Breadth(), inst.Breadth())
		require.Equal(h.t, factsOf(h.live), factsOf(inst))
	}
	require.Equal(h.t, p.warmRows.charged, p.coldRows.charged, "the charge depends on what is in memory")
	p.since = append(p.since, step...)
	p.followed += len(step)
	if h.steps%3 != 0 {
		p.save(h, cold)
	}
	require.True(h.t, bytes.Equal(h.live.Snapshot(), p.openCold(h).Snapshot()), "a paged instance has another state")
}

func (p *pagedReplicas) save(h *harness, cold *Instance) {
	limits := PageLimits{Children: len(h.model.Elements) % 3, Bytes: 4}
	p.core = cold.Save(&p.coldRows, limits)
	p.saved = cold
	p.since = nil
	require.Equal(h.t, p.core, p.warm.Save(&p.warmRows, limits))
	for _, keys := range []map[PageKey]string{p.coldRows.rows, p.warmRows.rows} {
		for key := range keys {
			if p.coldRows.rows[key] != p.warmRows.rows[key] {
				h.t.Fatalf("the row %c %v is %q in a cold instance and %q in a warm one", key.Kind, key, p.coldRows.rows[key], p.warmRows.rows[key])
			}
		}
	}
	if cold.State != api.State_ACTIVE {
		require.Len(h.t, p.coldRows.rows, len(cold.root.variables.appendBlobs(nil)), "rows have outlived their tokens")
	}
}

func factsOf(inst *Instance) map[Fact]int {
	facts := map[Fact]int{}
	inst.CountFacts(func(fact Fact, count int) { facts[fact] += count })
	return facts
}

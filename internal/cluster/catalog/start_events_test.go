package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAShardsUpdateDoesNotGrowWithTheNamesOfOtherProcesses(t *testing.T) {
	c := newCatalog(t)
	for n := range 10 {
		has := c.StartEventsVersion()
		id := fmt.Sprint("p", n)
		s := source(id, id, "starts "+id)
		s.Processes[0].MessageCatches = []string{"catches " + id}
		s.Processes[0].SignalStarts = []string{id}
		c.deploy(id, s)
		update, isWhole := c.StartEvents(keys.Range{Last: keys.Slots - 1}, has)
		require.Len(t, update.Events, 2)
		require.False(t, isWhole)
	}
}

func TestANameThatIsAnExpressionCatchesOnlyWhatBeginsLikeIt(t *testing.T) {
	for name, catches := range map[string]bool{`="reply-"+n`: false, `="or"+n+"r"`: true, `=n`: true, `=n+"reply"`: true} {
		c := newCatalog(t)
		c.deploy("starter", source("starter", "starter", "order"))
		sources, err := deployment.Parse([]*api.Resource{{Name: "p.bpmn", Content: bpmntest.Sketch("p", "take: receiveTask; message "+name+" =key\nstart -> take")}})
		require.NoError(t, err)
		c.deployResources("catcher", sources...)
		require.Equal(t, catches, c.Caught("order"), name)
		require.Equal(t, catches, c.rolloutFor([]string{"p"}).GetAllSlots(), name)
	}
}

// The shard misses some versions, and logs only a part of others.
func TestUpdatesLeaveAShardWithTheStartEventsOfTheCatalog(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e", "f"}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func(odds int, names ...string) (chosen []string) {
			for _, name := range names {
				if random.IntN(odds) == 0 {
					chosen = append(chosen, name)
				}
			}
			return chosen
		}
		c := newCatalog(t)
		table := map[string]*record.StartEvent{}
		var has uint64
		for step := range 60 {
			id := fmt.Sprint(step)
			if last := c.lastDefinitionKey(); last > 0 && random.IntN(3) == 0 {
				c.delete(id, 1+random.Uint64N(last))
			} else {
				s := source(id, fmt.Sprint("p", random.IntN(8)), some(6, names...)...)
				s.Processes[0].SignalStarts = some(6, names...)
				s.Processes[0].MessageCatches = append(some(40, names...), some(30, "")...)
				c.deploy(id, s)
			}
			if c.StartEventsVersion() > has {
				update, _ := c.StartEvents(keys.Range{Last: keys.Slots - 1}, has)
				isPartial := random.IntN(3) == 0
				if isPartial {
					update.Events = update.Events[:random.IntN(len(update.Events)+1)]
				}
				for _, event := range update.Events {
					table[fmt.Sprint(event.Signal, " ", event.Name)] = event
				}
				if isPartial {
					continue
				}
				has = update.CatalogVersion
			}
			for _, name := range names {
				message := table["false "+name]
				require.Equal(t, c.StartedBySignal(name), table["true "+name].GetDefinitions())
				require.Equal(t, c.StartedBy(name), message.GetDefinitions())
				require.Equal(t, len(c.StartedBy(name)) > 0 && c.Caught(name), message.GetCaught())
			}
		}
	}
}

// A followingShard keeps start events by the rules of package shard.
type followingShard struct {
	slots      keys.Range
	rows       map[string]*record.StartEvent
	has, begun uint64
}

func rowName(event *record.StartEvent) string { return fmt.Sprint(event.Signal, " ", event.Name) }

// follow logs what a leader's cache has for the shard, or a random part of it.
func (s *followingShard) follow(m *Map, random *rand.Rand) {
	if stamp := m.StartEventsVersion(); stamp <= s.has || stamp < s.begun {
		return
	}
	update, isWhole := m.StartEvents(s.slots, s.has)
	events := update.Events
	for _, name := range slices.Sorted(maps.Keys(s.rows)) {
		if isWhole && !slices.ContainsFunc(update.Events, func(event *record.StartEvent) bool { return rowName(event) == name }) {
			events = append(events, &record.StartEvent{Signal: s.rows[name].Signal, Name: s.rows[name].Name})
		}
	}
	s.begun = update.CatalogVersion
	if random.IntN(3) == 0 {
		events = events[:random.IntN(len(events)+1)]
	} else {
		s.has = s.begun
	}
	for _, event := range events {
		s.rows[rowName(event)] = event
	}
	maps.DeleteFunc(s.rows, func(_ string, event *record.StartEvent) bool { return len(event.Definitions) == 0 })
}

// split gives the upper half of the slots to a new shard.
func (s *followingShard) split(salt keys.Salt) *followingShard {
	upper := *s
	upper.rows = maps.Clone(s.rows)
	s.slots.Last = (s.slots.First + s.slots.Last) / 2
	upper.slots.First = s.slots.Last + 1
	for _, half := range []*followingShard{s, &upper} {
		maps.DeleteFunc(half.rows, func(_ string, event *record.StartEvent) bool {
			return event.Signal && !half.slots.Contains(keys.SlotOf(salt, event.Name))
		})
	}
	return &upper
}

// mustMatch compares the shard with all that a map says.
func (s *followingShard) mustMatch(t *testing.T, m *Map) {
	describe := func(definitions []uint64, caught bool) string {
		return fmt.Sprint(definitions, caught)
	}
	want := map[string]string{}
	got := map[string]string{}
	for name, definitions := range m.byMessage {
		want["false "+name] = describe(definitions, m.Caught(name))
	}
	for name, definitions := range m.bySignal {
		if s.slots.Contains(keys.SlotOf(m.Salt, name)) {
			want["true "+name] = describe(definitions, false)
		}
	}
	for name, event := range s.rows {
		got[name] = describe(event.Definitions, event.Caught)
	}
	require.Equal(t, want, got)
}

func TestShardsFollowTheCatalogThroughOlderCachesSplitsLossesAndRestores(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		some := func(odds int) (names []string) {
			for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
				if random.IntN(odds) == 0 {
					names = append(names, name)
				}
			}
			return names
		}
		history := []*Map{new(Map).With(founding())}
		shards := []*followingShard{{slots: keys.Range{Last: keys.Slots - 1}, rows: map[string]*record.StartEvent{}}}
		// Every cache has at least the map at oldest.
		oldest := 0
		for step := range uint32(100) {
			m := history[len(history)-1]
			process := fmt.Sprint("p", random.IntN(6))
			switch kind := random.IntN(20); {
			case kind == 0:
				oldest += random.IntN(len(history) - oldest)
				history = history[:oldest+1]
				m = history[oldest].With(&record.Change{Era: 1 + step})
			case kind == 1:
				first := founding()
				first.Cluster += uint64(step) + 1
				Refound(first, "backup", m, []keys.Range{{Last: keys.Slots - 1}}, 1)
				m = new(Map).With(append([]*record.Change{first}, m.ResourceChanges()...)...)
				history = nil
				oldest = 0
			case kind == 2:
				shards = append(shards, shards[random.IntN(len(shards))].split(m.Salt))
			case kind == 3:
				s := source("", process)
				s.Processes[0].Definition.Key = 1 + uint64(step)
				s.Processes[0].MessageCatches = [][]string{{""}, some(6), some(6)}[random.IntN(3)]
				m = m.With(&record.Change{Sources: []*record.Source{s}})
			case kind < 9 && m.latest(process) != nil:
				m = m.With(&record.Change{Deleted: m.latest(process).Definition.Key})
			default:
				s := source("", process, some(6)...)
				s.Processes[0].Definition.Key = 1 + uint64(step)
				s.Processes[0].SignalStarts = some(6)
				m = m.With(&record.Change{Sources: []*record.Source{s}})
			}
			history = append(history, m)
			for _, s := range shards {
				if random.IntN(2) == 0 {
					s.follow(history[max(oldest, len(history)-1-random.IntN(4))], random)
				}
				if s.has == m.StartEventsVersion() && s.begun == s.has {
					s.mustMatch(t, m)
				}
			}
		}
	}
}

func TestOnlyTheDeletionOfATimerStartEventNeedsItsShard(t *testing.T) {
	c := newCatalog(t)
	timed := source("timed", "p")
	timed.Processes[0].HasTimerStarts = true
	c.deploy("timed", timed)
	c.deploy("plain", source("plain", "p"))
	first := c.Process("p", 1).Definition
	second := c.Process("p", 2).Definition
	require.Nil(t, c.rolloutOfChange([]*record.Source{timed}, 0))
	require.Nil(t, c.rolloutOfChange(nil, second.Key))
	require.Zero(t, c.StartEventsVersion())

	m := c.With(&record.Change{Deleted: first.Key})
	slot := keys.SlotOf(m.Salt, "p")
	rollout := m.rolloutOfChange(nil, first.Key)
	require.Equal(t, []uint32{slot}, rollout.GetSlots())
	require.Equal(t, m.Stamp(), rollout.GetCatalogVersion())
	require.Equal(t, []*api.Definition{first}, m.DeletedTimerStarts(keys.Range{First: slot, Last: slot}, 0))
	require.Empty(t, m.DeletedTimerStarts(keys.Range{First: slot ^ 1, Last: slot ^ 1}, 0))
	require.Empty(t, m.DeletedTimerStarts(keys.Range{First: slot, Last: slot}, m.Stamp()))
}

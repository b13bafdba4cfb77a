package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
		require.Len(t, update.Events, 3)
		require.False(t, isWhole)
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
			require.Equal(t, c.catchers[""], table["false "].GetCatchers())
			for _, name := range names {
				message := table["false "+name]
				require.Equal(t, c.StartedBySignal(name), table["true "+name].GetDefinitions())
				require.Equal(t, c.StartedBy(name), message.GetDefinitions())
				require.Equal(t, c.catchers[name], message.GetCatchers())
				hasRow := len(c.StartedBy(name)) > 0 || c.Caught(name)
				require.Equal(t, hasRow && len(c.Catchers(name)) > 0, message.GetCaught())
			}
		}
	}
}

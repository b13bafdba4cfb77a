package catalog

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: a publication is acknowledged without a word from the other shards if every process that can wait for
// its name has taken it (shard/message_horizon.go). So its shard must know of all those processes, even beyond a partition.
//
// The invariant: every shard has logged that a process can wait for a name before any version that does so is stored.
// Nothing can then start that version too soon, whether it is a client, an event, a call or a migration.
//
// The steps:
//
//  1. The node that takes a deployment looks for catchers that no stored version has. Most deployments have none.
//  2. The catalog commits those in a change of their own, and the node waits for its rollout to all shards.
//  3. Only then does the node send the deployment (package engine).

// Catchers returns the ids of the processes that can wait for a message name.
func (m *Map) Catchers(name string) []string {
	return slices.Concat(m.catchers[name], m.catchers[""])
}

// NewCatchers returns the catchers in some sources that no stored version has, and that a shard may therefore lack.
func (m *Map) NewCatchers(sources []*record.Source) []*record.Catcher {
	return m.withoutDeployed(catchersIn(sources))
}

func catchersIn(sources []*record.Source) (catchers []*record.Catcher) {
	for _, source := range sources {
		for _, p := range source.Processes {
			catchers = append(catchers, &record.Catcher{ProcessId: p.Definition.GetProcessId(), Names: p.MessageCatches})
		}
	}
	return catchers
}

func (m *Map) withoutDeployed(catchers []*record.Catcher) (left []*record.Catcher) {
	for _, c := range catchers {
		names := map[string]bool{}
		for _, name := range c.Names {
			names[name] = true
		}
		for _, d := range slices.Backward(m.versions[c.ProcessId]) {
			if len(names) == 0 {
				break
			}
			for _, name := range d.MessageCatches {
				delete(names, name)
			}
		}
		if len(names) > 0 {
			left = append(left, &record.Catcher{ProcessId: c.ProcessId, Names: slices.Sorted(maps.Keys(names))})
		}
	}
	return left
}

func (m *Map) withoutListed(catchers []*record.Catcher) (left []*record.Catcher) {
	for _, c := range catchers {
		names := slices.DeleteFunc(slices.Clone(c.Names), func(name string) bool {
			_, isListed := slices.BinarySearch(m.catchers[name], c.ProcessId)
			return isListed
		})
		if len(names) > 0 {
			left = append(left, &record.Catcher{ProcessId: c.ProcessId, Names: names})
		}
	}
	return left
}

// addCatchers applies those of a change. None is ever removed, since instances stay on their versions.
func (m *Map) addCatchers(catchers []*record.Catcher) {
	for _, c := range catchers {
		for _, name := range c.Names {
			if at, isListed := slices.BinarySearch(m.catchers[name], c.ProcessId); !isListed {
				m.catchers[name] = slices.Insert(slices.Clip(m.catchers[name]), at, c.ProcessId)
			}
		}
	}
}

// announceCatchers is the second step. It returns no rollout if the deployment needs none, as when it is a repeat.
func (m *StateMachine) announceCatchers(cmd *record.CatalogCommand) (*api.Response, *record.Rollout) {
	catchers := m.current.withoutDeployed(cmd.Catchers)
	if len(catchers) == 0 || m.rows.Get(answerKey(cmd.RequestId)) != nil {
		return &api.Response{Key: m.current.Version()}, nil
	}
	if unlisted := m.current.withoutListed(catchers); len(unlisted) > 0 {
		m.commit(&record.Change{Catchers: unlisted})
	}
	return &api.Response{Key: m.current.Version()}, &record.Rollout{CatalogVersion: m.current.startEventsVersion, AllSlots: true}
}

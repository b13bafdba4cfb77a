package catalog

import (
	"fmt"
	"testing"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// BenchmarkMap measures the work that grows with the cluster: a node applies every change, and makes a
// plan to tell a client whether the cluster is settled.
func BenchmarkMap(b *testing.B) {
	for _, nodes := range []int{100, 1000} {
		all := founders(nodes+nodes/2, 1, layouts["three zones"])
		settled := new(Map).With(Found(1, all[:nodes]))
		growing := settled
		for _, node := range all[nodes:] {
			growing = growing.With(&record.Change{Members: []*record.Member{growing.Listing(node)}})
		}
		for len(growing.Moves) == 0 {
			growing = growing.With(growing.Plan(Conditions{}))
		}
		for name, work := range map[string]func(){
			"deploy":      func() { settled.With(new(record.Change)) },
			"join":        func() { settled.With(&record.Change{Members: []*record.Member{settled.Listing(all[nodes])}}) },
			"end of move": func() { growing.With(&record.Change{Finished: []uint64{MoveID(growing.Moves[0])}}) },
			"settled":     func() { settled.Settled() },
		} {
			b.Run(fmt.Sprint(nodes, "/", name), func(b *testing.B) {
				for b.Loop() {
					work()
				}
			})
		}
	}
}

// BenchmarkAge measures the work that grows with a cluster's age. Versions of one process have been deployed and deleted.
func BenchmarkAge(b *testing.B) {
	for _, versions := range []int{1000, 10_000} {
		history := []*record.Change{Found(1, founders(3, 1, layouts["three zones"]))}
		for n := range versions {
			d := &api.Definition{Key: uint64(n + 1), ProcessId: "order", Version: int32(n + 1)}
			deployed := &record.Source{Processes: []*record.Deployed{{Definition: d, MessageCatches: []string{"paid"}}}}
			history = append(history, &record.Change{Sources: []*record.Source{deployed}}, &record.Change{Deleted: d.Key})
		}
		old := new(Map).With(history...)
		b.Run(fmt.Sprint(versions, "/restart"), func(b *testing.B) {
			for b.Loop() {
				new(Map).With(history...)
			}
		})
		b.Run(fmt.Sprint(versions, "/change"), func(b *testing.B) {
			for b.Loop() {
				old.With(new(record.Change))
			}
		})
	}
}

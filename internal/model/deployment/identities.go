package deployment

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// IdentitiesOf returns a model's in the form that the catalog compares.
func IdentitiesOf(process *bpmn.Process) *record.Identities {
	identities := new(record.Identities)
	for _, i := range process.Identities() {
		identities.List = append(identities.List, &record.Identity{Subject: i.Subject, Digest: i.Digest, Selection: i.Selection})
	}
	for _, d := range process.Destinations() {
		identities.Destinations = append(identities.Destinations, destinationOf(d))
	}
	return identities
}

func destinationOf(d bpmn.Destination) *record.Destination {
	stored := &record.Destination{Source: d.Source, Address: d.Address}
	if d.Condition != "" {
		stored.Condition = xxhash.Sum64String(d.Condition) | 1
	}
	for _, r := range d.Requirements {
		var values []uint64
		for _, value := range r.Values {
			values = append(values, xxhash.Sum64String(value))
		}
		slices.Sort(values)
		stored.Requirements = append(stored.Requirements, &record.Requirement{Variable: xxhash.Sum64String(r.Variable), Values: values, IsNegated: r.IsNegated})
	}
	return stored
}

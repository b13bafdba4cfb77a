package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: a model says under which message, key and id a connector's input is stored. If that changes, the repeat of an
// earlier input looks like a new one, and nothing can tell the two apart afterwards.
//
// The invariant: no deployment or deletion changes an identity that is in force, unless it accepts repeats. For each subject, that is
// the one of the newest version which has it. A deleted version counts only where no other has it.
//
// Cluster version 3 stored no identities. The sender reads those from the files, which cannot race, since no such version is added any more.

// A version is a definition's identities.
type version struct {
	*record.Identities
	isDeleted bool
	// isSettled says that no input from its time is to be repeated; see destinations.go.
	isSettled bool
}

const orAccept = "repeat this with acceptRepeats (--accept-repeats) once no sender has anything to repeat"

// history returns the versions of a process, oldest first.
func (m *Map) history(id string, cmd *record.CatalogCommand) (all []version, _ *api.Response) {
	earlier := map[uint64]*record.Identities{}
	for _, identities := range cmd.EarlierIdentities {
		earlier[identities.Definition] = identities
	}
	settled := m.settledVersions(id)
	for _, d := range m.versions[id] {
		v := version{d.Identities, m.deleted[d.Definition.Key], settled[d.Definition.Key]}
		if v.Identities == nil {
			v.Identities = earlier[d.Definition.Key]
		}
		if v.Identities == nil {
			return nil, api.Failure(api.Code_UNAVAILABLE, "this node does not know all versions of process %q yet; try again, or ask another node", api.Bare(id))
		}
		all = append(all, v)
	}
	return all, nil
}

// inForce returns the identities by subject, and the subjects for which a version that is not deleted has another.
func inForce(history []version) (identities map[string]*record.Identity, isMixed map[string]bool) {
	identities = map[string]*record.Identity{}
	isMixed = map[string]bool{}
	for _, deleted := range []bool{false, true} {
		for _, v := range slices.Backward(history) {
			for i := 0; v.isDeleted == deleted && i < len(v.List); i++ {
				if newer := identities[v.List[i].Subject]; newer == nil {
					identities[v.List[i].Subject] = v.List[i]
				} else if !deleted && newer.Digest != v.List[i].Digest && v.List[i].Selection != 0 {
					isMixed[newer.Subject] = true
				}
			}
		}
	}
	return identities, isMixed
}

// refusalOfChange compares the identities of a process before and after a change, for the subjects of the version that it concerns.
func refusalOfChange(id string, concerned *record.Identities, before, after []version) *api.Response {
	was, isMixed := inForce(before)
	now, _ := inForce(after)
	for _, identity := range concerned.List {
		next := now[identity.Subject]
		switch old := was[identity.Subject]; {
		case old == nil:
		case old.Digest != next.Digest:
			return api.Failure(api.Code_INVALID_STATE, "in process %q this changes %s, so the repeat of an earlier input would act again: "+
				"make the change under another webhook id or topic, or %s", api.Bare(id), old.Subject, orAccept)
		case old.Selection != next.Selection && isMixed[old.Subject]:
			return api.Failure(api.Code_INVALID_STATE, "the versions of process %q differ in %s, and this changes the condition or the key that chooses among them, "+
				"so the repeat of an earlier input would act again: delete the versions with the old id, or %s", api.Bare(id), old.Subject, orAccept)
		}
	}
	return refusalOfDestinations(id, concerned, before, after)
}

// refusalOfVersions returns nil if a command's files may be deployed.
func (m *Map) refusalOfVersions(cmd *record.CatalogCommand) *api.Response {
	for _, source := range cmd.Deploy {
		for _, p := range source.Processes {
			if cmd.AcceptRepeats || len(p.Identities.GetList()) == 0 {
				continue
			}
			before, refusal := m.history(p.Definition.ProcessId, cmd)
			if refusal == nil {
				refusal = refusalOfChange(p.Definition.ProcessId, p.Identities, before, append(slices.Clip(before), version{Identities: p.Identities}))
			}
			if refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// refusalOfDeletion returns nil if a command's resource may be deleted.
func (m *Map) refusalOfDeletion(cmd *record.CatalogCommand) *api.Response {
	d := m.Definition(cmd.Delete)
	if cmd.AcceptRepeats || !d.MayHaveIdentities() {
		return nil
	}
	before, refusal := m.history(d.Definition.ProcessId, cmd)
	if refusal != nil {
		return refusal
	}
	after := slices.Clone(before)
	deleted := &after[d.Definition.Version-1]
	deleted.isDeleted = true
	return refusalOfChange(d.Definition.ProcessId, deleted.Identities, before, after)
}

// MayHaveIdentities reports false for nil, and for a definition that is known to have no inbound connector.
func (d *Definition) MayHaveIdentities() bool {
	return d != nil && (d.Identities == nil || len(d.Identities.List) > 0)
}

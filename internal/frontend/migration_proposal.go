package frontend

import (
	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func (f *Frontend) proposeMigration(op *api.ProposeMigration, done func(*api.Response)) {
	f.readCatalog(resourceFlow, op.SizeVT(), func(m *catalog.Map) *api.Response {
		from, failure := f.parseDefinition(m, op.SourceKey)
		if failure != nil {
			return failure
		}
		to, failure := f.parseDefinition(m, op.TargetKey)
		if failure != nil {
			return failure
		}
		proposal, refusal := process.ProposeMigration(from, to, op)
		if refusal != nil {
			return api.Failure(refusal.Code, "%s", refusal.Detail)
		}
		return &api.Response{Result: &api.Response_MigrationProposal{MigrationProposal: proposal}}
	}, done)
}

func (f *Frontend) parseDefinition(m *catalog.Map, key uint64) (*bpmn.Process, *api.Response) {
	d := m.Definition(key)
	if d == nil {
		return nil, noSuchDefinition(key)
	}
	model, err := f.parse(d)
	if err != nil {
		return nil, unreadableFile(err)
	}
	return model, nil
}

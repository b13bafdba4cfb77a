package connect

import (
	"context"
	"crypto/sha256"
	"sync"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/connector"
)

// keptModels bounds the definitions whose connectors are kept for jobs.
const keptModels = 1024

// models gives jobs their connectors. It is safe for concurrent use.
type models struct {
	client *client.Client
	mu     sync.Mutex
	byKey  map[client.Definition]*rounds[connector.Set]
}

// connectors goes by the file that a definition has now, because a restore or a purge gives keys out again.
func (m *models) connectors(ctx context.Context, d client.Definition) (connector.Set, error) {
	m.mu.Lock()
	if m.byKey[d] == nil {
		if len(m.byKey) == keptModels {
			clear(m.byKey)
		}
		m.byKey[d] = &rounds[connector.Set]{read: m.reader(d), gap: readGap}
	}
	reads := m.byKey[d]
	m.mu.Unlock()
	return reads.get(ctx)
}

// reader returns a function that parses the file only if it has changed.
func (m *models) reader(d client.Definition) func() (connector.Set, error) {
	var parsed [sha256.Size]byte
	var set connector.Set
	var problem error
	return func() (connector.Set, error) {
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		xml, err := m.client.DefinitionXML(ctx, d.Key)
		if err != nil {
			return connector.Set{}, err
		}
		if hash := sha256.Sum256(xml); hash != parsed {
			parsed = hash
			set, problem = bpmn.Connectors(d.ResourceName, d.ProcessID, xml)
		}
		return set, problem
	}
}

package connect

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/connector"
)

// censusEvery is how often all shards are asked which older versions still have instances. A version stays in use for
// two such periods after it was last seen, since a start may have been on its way.
const censusEvery = 30 * time.Second

var errIncomplete = errors.New("it is not known yet which older versions have instances, because a shard does not answer")

// models has the connectors of the definitions that are in use. It is safe for concurrent use.
type models struct {
	client *client.Client
	// trustFor is how long a key is taken to name the same file. A restore or a purge gives keys out again.
	trustFor time.Duration
	mu       sync.Mutex
	byKey    map[client.Definition]model
}

type model struct {
	connector.Set
	hash   [sha256.Size]byte
	readAt time.Time
}

func (m *models) connectors(ctx context.Context, d client.Definition) (connector.Set, error) {
	m.mu.Lock()
	known, isKnown := m.byKey[d]
	m.mu.Unlock()
	if isKnown && time.Since(known.readAt) < m.trustFor {
		return known.Set, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	xml, err := m.client.DefinitionXML(ctx, d.Key)
	if err != nil {
		return connector.Set{}, err
	}
	if hash := sha256.Sum256(xml); hash != known.hash {
		known = model{hash: hash}
		known.Set, err = bpmn.Connectors(d.ResourceName, d.ProcessID, xml)
	}
	if err != nil {
		return connector.Set{}, err
	}
	known.readAt = time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byKey[d] = known
	maps.DeleteFunc(m.byKey, func(_ client.Definition, old model) bool { return time.Since(old.readAt) > m.trustFor+time.Hour })
	return known.Set, nil
}

// deployments finds the inbound connectors that are to be served.
type deployments struct {
	*models
	// seenAt has when each version was last the latest, or had instances.
	seenAt map[client.Definition]time.Time
	// censusAt is when the last census began, or zero if that failed.
	censusAt time.Time
	// complete says that no older version can have instances unknown to seenAt, because all shards have answered once.
	complete bool
}

// routes returns those of each process's latest version, and then the waits of older ones that have instances.
func (d *deployments) routes(ctx context.Context) (routes []inbound.Route, err error) {
	latest, err := d.latest(ctx)
	if err == nil {
		err = d.takeCensus(ctx, latest)
	}
	if err != nil {
		return nil, err
	}
	for definition := range d.seenAt {
		set, err := d.connectors(ctx, definition)
		if client.CodeOf(err) == client.CodeNotFound {
			delete(d.seenAt, definition)
		} else if err != nil {
			return nil, fmt.Errorf("version %d of %s: %w", definition.Version, definition.ProcessID, err)
		}
		for _, event := range set.Events {
			// An input must not be acknowledged while a version that waits for it may be unknown.
			if !d.complete && definition.Version > 1 && !(event.Starts && event.Type == connector.Webhook) {
				event = new(*event)
				event.Problem = errIncomplete
			}
			if latest[definition] || !event.Starts {
				routes = append(routes, inbound.Route{Event: event, Definition: definition, Superseded: !latest[definition]})
			}
		}
	}
	slices.SortStableFunc(routes, func(a, b inbound.Route) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.Definition.Key, a.Definition.Key))
	})
	return routes, nil
}

func rank(r inbound.Route) int {
	if r.Superseded {
		return 1
	}
	return 0
}

func (d *deployments) latest(ctx context.Context) (map[client.Definition]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	latest := map[client.Definition]bool{}
	for definition, err := range d.client.LatestDefinitions(ctx) {
		if err != nil {
			return nil, err
		}
		latest[definition] = true
	}
	return latest, nil
}

// takeCensus brings seenAt up to date. It asks the shards early if a version may have come and gone unseen.
func (d *deployments) takeCensus(ctx context.Context, latest map[client.Definition]bool) error {
	now := time.Now()
	isDue := !d.complete || now.Sub(d.censusAt) > censusEvery
	for definition := range latest {
		isDue = isDue || definition.Version > 1 && d.seenAt[definition].IsZero()
		d.seenAt[definition] = now
	}
	if !isDue {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	d.censusAt = time.Time{}
	inUse, whole, err := d.client.DefinitionsInUse(ctx)
	if err != nil {
		return err
	}
	d.censusAt = now
	d.complete = d.complete || whole
	for _, definition := range inUse {
		d.seenAt[definition] = now
	}
	maps.DeleteFunc(d.seenAt, func(_ client.Definition, at time.Time) bool { return whole && now.Sub(at) > 2*censusEvery })
	return nil
}

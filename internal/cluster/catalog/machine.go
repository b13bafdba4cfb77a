package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	tableAnswer     = 1                 // keyed by request id
	tableAwaited    = 2                 // one row; see lost_changes.go
	tableSkipDue    = 3                 // one row, likewise
	tableUnrecorded = 4                 // one row; see answers.go
	tableChange     = store.Ordered | 1 // keyed by version
	tableSignOut    = store.Ordered | 2 // keyed by sequence number; see sign_outs.go
)

// StateMachine is the catalog's replicated state. The Key of each of its responses is the version
// that a node's local cache needs in order to show the outcome.
type StateMachine struct {
	config  StateMachineConfig
	rows    *store.Store
	current *Map
	env     replica.Env
	// now is the time of the entry that is being applied.
	now int64
	// rebalancer is nil on a follower.
	rebalancer *rebalancer
}

// StateMachineConfig holds the dependencies of a StateMachine.
type StateMachineConfig struct {
	// Founding has the first changes. They are not logged: every replica is created from them.
	Founding []*record.Change
	// Known returns the version up to which the node has the changes already.
	Known func() uint64
	// Cached returns one of those changes, with its files.
	Cached func(version uint64) (*record.Change, error)
	// Changed is called at each new version, with the changes that follow the known one.
	Changed func(after uint64, changes []*record.Change)
	// RollCall is how the leader finds out which nodes are alive.
	RollCall RollCall
	// ReplaceSilent lets a new node take the place of a silent one.
	ReplaceSilent bool
}

// OpenStateMachine loads the catalog from a replica's store.
func OpenStateMachine(env replica.Env, config StateMachineConfig) *StateMachine {
	changes := slices.Clone(config.Founding)
	env.Store().Scan([]byte{tableChange}, []byte{tableChange, 0xFF}, func(_, value []byte) bool {
		change := new(record.Change)
		decode(value, change)
		changes = append(changes, outline(change))
		return true
	})
	m := &StateMachine{env: env, rows: env.Store(), current: new(Map).With(changes...), config: config}
	m.announce()
	return m
}

// announce passes on the changes that the node lacks. They come from the rows, which have their files.
func (m *StateMachine) announce() {
	after := max(m.config.Known(), uint64(len(m.config.Founding)))
	var changes []*record.Change
	for version := after + 1; version <= m.current.Version(); version++ {
		change := new(record.Change)
		decode(m.rows.Get(changeKey(version)), change)
		changes = append(changes, change)
	}
	m.config.Changed(after, changes)
}

func changeKey(version uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableChange}, version)
}

func answerKey(requestID string) []byte { return append([]byte{tableAnswer}, requestID...) }

func decode(value []byte, into interface{ UnmarshalVT([]byte) error }) {
	if err := into.UnmarshalVT(value); err != nil {
		panic(fmt.Sprint("catalog: unreadable row: ", err))
	}
}

// Apply implements replica.StateMachine.
func (m *StateMachine) Apply(at replica.Stamp, commands [][]byte, replies []replica.Reply) {
	m.now = at.Latest
	for i, command := range commands {
		var cmd record.CatalogCommand
		var response *api.Response
		switch err := cmd.UnmarshalVT(command); {
		case err != nil:
			response = api.Failure(api.Code_INVALID_ARGUMENT, "unreadable command: %v", err)
		case cmd.TermStart != nil:
			response = m.beginTerm(cmd.TermStart)
		case cmd.Relog != nil:
			response = m.relog(cmd.Relog)
		case m.lacksChanges():
			// There is no response, and the sender repeats the command.
		case cmd.Survivor != nil:
			response = m.recordSurvivor(&cmd)
		case len(cmd.GivenUp) > 0:
			response = m.recordLostArbiters(&cmd)
		case cmd.Loss != nil:
			response = m.recordLoss(cmd.Loss)
		case cmd.Repaired != 0:
			response = m.recordRepair(cmd.Repaired)
		case cmd.EraReached != 0:
			response = m.recordEraReached(cmd.EraReached)
		case cmd.Join != nil:
			response = m.join(cmd.Join)
		case cmd.Gone != 0:
			response = m.updateMember(cmd.Gone, func(member *record.Member) { member.Gone = true })
		case cmd.Drain != nil:
			response = m.drain(cmd.Drain)
		case cmd.Arrange != nil:
			response = m.arrange(cmd.Arrange)
		case cmd.WholeBackup != 0:
			response = m.confirmBackup(cmd.WholeBackup)
		case cmd.SignOut != nil:
			response = m.recordSignOut(cmd.SignOut, at.Earliest)
		case cmd.ChooseStore != nil:
			response = m.chooseStore(cmd.ChooseStore)
		case cmd.Loaded:
			response = m.recordLoaded()
		case cmd.Outcome != nil:
			response = m.endMove(cmd.Outcome)
		default:
			response = m.changeResources(&cmd, at.Latest)
		}
		if len(replies) > 0 {
			reply := &wire.Reply{Response: response}
			if response == nil {
				reply.Status = wire.Reply_NOT_YET
			} else if response.GetDeployment() != nil {
				reply.Ack = &record.Ack{Rollout: m.current.rolloutOf(&cmd)}
			}
			replies[i](reply)
		}
	}
}

func (m *StateMachine) chooseStore(op *api.ChooseStore) *api.Response {
	if op.Replaces(m.current.DocumentStore) {
		m.commit(&record.Change{DocumentStore: op.Proposed})
	}
	return &api.Response{Key: m.current.DocumentStore}
}

// Query implements replica.StateMachine. Every query gets the current version. Its body may
// hold the version of the asker's cache, which is then told the id of that change, or be a SignOutsQuery.
func (m *StateMachine) Query(call *wire.Call, reply replica.Reply) {
	cached, n := binary.Uvarint(call.GetBody())
	version := m.current.Version()
	ack := &record.Ack{ChangeId: m.current.changeID(min(cached, version))}
	if sequence, size := binary.Uvarint(call.GetBody()[max(0, n):]); size > 0 {
		ack.SignOuts = m.signOutsAfter(sequence)
	}
	reply(&wire.Reply{Response: &api.Response{Key: version}, Ack: ack})
}

// Lead implements replica.StateMachine.
func (m *StateMachine) Lead() {
	m.rebalancer = newRebalancer(m)
	m.rebalancer.run()
}

// Follow implements replica.StateMachine.
func (m *StateMachine) Follow() { m.rebalancer = nil }

// commit makes a new change.
func (m *StateMachine) commit(change *record.Change) {
	m.identify(change)
	m.attachAnswers(change)
	m.add(change)
}

func (m *StateMachine) add(change *record.Change) {
	m.current = m.current.With(outline(change))
	value, _ := change.MarshalVT()
	m.rows.Insert(changeKey(m.current.Version()), value)
	m.announce()
}

// carryOut adds what a client has asked for to a change, or returns a refusal. The answer has no key yet.
func (m *StateMachine) carryOut(cmd *record.CatalogCommand, change *record.Change) (*api.Deployment, *api.Response) {
	switch {
	case cmd.Backup:
		m.goBeyond(cmd.BackupAfter)
		change.Backup = true
		change.BackupNonce = cmd.BackupNonce
		return new(api.Deployment), nil
	case cmd.Delete != 0:
		return m.delete(cmd, change)
	case cmd.Suspend != nil:
		return m.suspend(cmd.Suspend, change)
	case cmd.Index != nil:
		return m.index(cmd.Index, change)
	case cmd.ClusterVariable != nil:
		return m.setClusterVariable(cmd.ClusterVariable, change)
	case cmd.JobLimit != nil:
		return m.setJobLimit(cmd.JobLimit, change)
	case cmd.Tenant != nil:
		return m.saveTenant(cmd.Tenant, change)
	case cmd.Settings != nil:
		return m.changeSettings(cmd.Settings, change), nil
	}
	if refusal := m.current.refusalOfVersions(cmd); refusal != nil {
		return nil, refusal
	}
	return m.addVersions(cmd.Deploy, change), nil
}

// confirmBackup notes that a backup is whole, unless that is known of it or of a later one.
func (m *StateMachine) confirmBackup(id uint64) *api.Response {
	if id > m.current.LastWholeBackup && id <= m.current.LastBackup {
		m.commit(&record.Change{WholeBackup: id})
	}
	return &api.Response{Key: m.current.Version()}
}

// delete marks a definition or a file as deleted.
func (m *StateMachine) delete(cmd *record.CatalogCommand, change *record.Change) (*api.Deployment, *api.Response) {
	key := cmd.Delete
	r := m.current.Resource(key)
	if isFile := r != nil && r.Decision == nil; !isFile && m.current.Definition(key) == nil || m.current.Deleted(key) {
		return nil, api.Failure(api.Code_NOT_FOUND, "there is no process definition, DMN file or form with key %d: it was never deployed, or is already deleted", key)
	}
	if refusal := m.current.refusalOfDeletion(cmd); refusal != nil {
		return nil, refusal
	}
	change.Deleted = key
	return new(api.Deployment), nil
}

// addVersions gives everything in a deployment a new version, unless none of it differs from its
// latest version. What is deployed together can therefore be bound together.
func (m *StateMachine) addVersions(sources []*record.Source, change *record.Change) *api.Deployment {
	deployment := new(api.Deployment)
	changed := slices.ContainsFunc(sources, m.current.differsFrom) || m.current.bindsOtherFiles(sources)
	lastKey := max(m.current.lastDefinitionKey(), m.current.skippedKeys())
	for _, source := range sources {
		for _, p := range source.Processes {
			d := p.Definition
			if changed {
				lastKey++
				d.Key = lastKey
				d.Version = int32(len(m.current.versions[d.ProcessId]) + 1)
			} else {
				d = m.current.latest(d.ProcessId).Definition
			}
			deployment.Definitions = append(deployment.Definitions, d)
		}
	}
	m.current.addResources(deployment, sources, changed)
	if changed {
		change.Sources = sources
	}
	return deployment
}

// bindsOtherFiles reports whether some unchanged files have a process that is bound to a deployment which lacks one of them.
func (m *Map) bindsOtherFiles(sources []*record.Source) bool {
	var digests []string
	bound := map[*record.Change]bool{}
	for _, source := range sources {
		digests = append(digests, string(digestOf(source)))
		for _, p := range source.Processes {
			if p.BindsDeployment {
				bound[m.latest(p.Definition.ProcessId).deployment] = true
			}
		}
	}
	for deployment := range bound {
		has := map[string]bool{}
		for _, source := range deployment.Sources {
			has[string(digestOf(source))] = true
		}
		if slices.ContainsFunc(digests, func(digest string) bool { return !has[digest] }) {
			return true
		}
	}
	return false
}

func (m *Map) differsFrom(source *record.Source) bool {
	if len(source.Processes) == 0 {
		return m.unchanged(source) == nil
	}
	digest := digestOf(source)
	return slices.ContainsFunc(source.Processes, func(p *record.Deployed) bool {
		latest := m.latest(p.Definition.ProcessId)
		return latest == nil || !bytes.Equal(digestOf(latest.deployment.Sources[latest.File.source]), digest)
	})
}

package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// readinessInterval is well below the length of a hand-over, so that none goes unobserved.
	readinessInterval = 25 * time.Millisecond
	// faultAftermath is how long a fault that has ended still excuses a node for not being ready.
	faultAftermath = 5 * time.Second
	// deathNoticedAfter is how long the catalog may go on placing replicas on a node that has died.
	deathNoticedAfter = 5 * time.Second
)

// A readinessWatch polls every node as a load balancer would, in runs whose shards move.
// The cluster is calm while nothing is wrong with it apart from moves and at most one dead node.
// Two rules hold while it is calm:
//
//   - A node that has been ready stays ready.
//   - No move begins that would put a replica on the dead node.
//
// A third rule holds at all times: no node says that writes may be gone, unless a disk has been harmed.
type readinessWatch struct {
	world *world
	// established has the processes that have been ready since the calm began. It is nil
	// until all running nodes have been ready at once, which shows that earlier faults are repaired.
	established map[*process]bool
	// lastGroup is the highest group id whose placement has been judged.
	lastGroup uint64
}

func (r *readinessWatch) run() {
	for w := r.world; !w.closed; w.sleep(readinessInterval) {
		r.poll()
		r.judgeNewMoves()
	}
}

func (r *readinessWatch) poll() {
	w := r.world
	allReady := true
	for _, n := range slices.Clone(w.nodes) {
		p := n.process
		health, answered := n.health()
		falseAlarm := strings.Contains(health.Trouble, "may be gone") && !w.diskHarmed()
		w.must(!falseAlarm, "no disk has been harmed, but %s says: %s", n, health.Trouble)
		death, calm := w.calm()
		switch {
		case !calm:
			r.established = nil
			allReady = false
		case p == nil || death != nil && death.Nodes[0] == n.address:
		case !answered || health.Trouble != "":
			w.must(!r.established[p], "%s was ready and nothing has happened to it, but now it says: %s", n, health.Trouble)
			allReady = false
		case r.established != nil:
			r.established[p] = true
		}
	}
	if allReady && r.established == nil {
		r.established = map[*process]bool{}
	}
}

func (r *readinessWatch) judgeNewMoves() {
	w := r.world
	m := w.catalog()
	judged := r.lastGroup
	r.lastGroup = max(judged, m.LastGroup)
	death, _ := w.calm()
	if r.established == nil || death == nil || !death.Until.After(w.trueTime()) || w.trueTime().Sub(death.From) < deathNoticedAfter {
		return
	}
	dead := m.MemberAt(death.Nodes[0]).GetId()
	for _, move := range m.Moves {
		w.must(catalog.MoveID(move) <= judged || !targets(move, dead), "node %d has long been dead, and is to get a replica: %v", dead, move)
	}
}

// diskHarmed reports whether any disk has lost something that it had stored, at any time in the run.
func (w *world) diskHarmed() bool {
	return slices.ContainsFunc(w.history.Faults, func(f *record.Fault) bool { return f.Kind.BadDisk() })
}

func targets(move *stored.Move, node uint64) bool {
	return slices.Contains(catalog.NodesOf(move.To...), node)
}

// calm reports whether the only fault that is in force, or has just ended, is the death of a
// node that every group can spare. It also returns that fault, if there is one.
func (w *world) calm() (death *record.Fault, calm bool) {
	for _, f := range w.history.Faults {
		switch {
		case f.Kind.Reshapes() || f.Note == joiningNote || f.Until.Before(w.trueTime().Add(-faultAftermath)):
		case f.Kind == record.Kill && death == nil && w.fullyReplicated():
			death = f
		default:
			return nil, false
		}
	}
	// Damage to a file may come to light at any later time.
	return death, !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.corrupted })
}

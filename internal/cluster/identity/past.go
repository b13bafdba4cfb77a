package identity

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Config is the node that a Past is of.
type Config struct {
	Disks
	// Loop is the control loop, and Background waits for disks.
	Loop, Background loop.Loop
	Rand             *rand.Rand
	Logger           *slog.Logger
	Catalog          *catalog.LocalCache
	// Self is the node's description of itself. The Past keeps its FirstDisk and its LoneRun.
	Self *record.Member
	// Restores names the backup that the cluster is to begin from, if any. RestoreFlags describes the flags that choose it.
	Restores, RestoreFlags string
}

// A Past has the evidence of a node's earlier runs, and leaves that of this one. It belongs to the control loop.
type Past struct {
	Config
	evidence
	loneRun loneRun
	// noted is the membership note that this run last wrote, or nil.
	noted *membershipNote
}

// Open gathers the evidence, and logs what an operator should know of it.
func Open(config Config) (*Past, error) {
	p := &Past{Config: config, evidence: evidence{address: config.Self.PeerAddress, restores: config.Restores, restoreFlags: config.RestoreFlags}}
	blank := p.Catalog.Map().Version() == 0
	if err := p.loadLoneRun(blank); err != nil {
		return nil, err
	}
	if err := p.loadFirstDisk(blank); err != nil {
		return nil, err
	}
	names, err := p.FS.List(p.Dir)
	if err != nil {
		return nil, err
	}
	p.folders = memberFolders(names)
	p.external = p.readExternalNote(p.noteName())
	if blank {
		p.membership = p.readMembership()
		p.survivors = p.findSurvivors()
	}

	verdict := p.Verdict()
	for _, address := range verdict.FormerAddresses {
		p.Logger.Error("this data folder belongs to a node with another peer address, so this one starts with nothing; "+
			"to be that node again, give its address as --advertise", "its address", address, "this address", p.address)
	}
	if verdict.Wiped {
		p.Logger.Warn("this node's data is gone, and it looks for its cluster; to found a new one instead, run millrace init", "members", verdict.FormerPeers)
	}
	return p, nil
}

// Joined adds the node's id to the evidence, and the groups that its log has.
func (p *Past) Joined(node uint64, logged []uint64) {
	p.node = node
	p.lastLoggedGroup = slices.Max(append(logged, 0))
	p.Logger = p.Logger.With("node", node)
}

// Verdict judges the evidence against the latest catalog.
func (p *Past) Verdict() Verdict {
	e := p.evidence
	e.catalog = p.Catalog.Map()
	e.cacheCutShort = p.Catalog.CutShort()
	e.firstDisk = p.Self.FirstDisk
	return judge(e)
}

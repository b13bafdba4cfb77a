//go:build kafka && postgres

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	churnSeed   = flag.Uint64("churn-seed", 1, "the seed of the changes and faults that connectors and exports meet")
	churnRounds = flag.Int("churn-rounds", 1, "how often each of those comes")
)

// A churn changes the models, and breaks the programs, while records flow.
type churn struct {
	modeler
	nodes  *cluster
	kafka  *kafka
	random *rand.Rand
	// versions are those of the process parcel that are not deleted.
	versions []client.Definition
	deployed int
	// messages has the name for which each version waits, by its key.
	messages map[int64]string
	// bridge has events for both messages, so an instance can get from one to the other through it.
	bridge client.Definition
}

// deployVersion deploys one that takes the same records as all others, by a message that may differ in every way.
func (c *churn) deployVersion() {
	hasID := c.random.IntN(2) == 0
	message := fmt.Sprint("scan-", c.random.IntN(2))
	made := c.deployHolding(hasID, func(scan ct.Fields) ct.Element { return ct.Hold(message, scan) })
	c.versions = append(c.versions, made)
	c.messages[made.Key] = message
}

func (c *churn) deployBridge() {
	c.bridge = c.deployHolding(true, func(scan ct.Fields) ct.Element {
		return ct.Hold("scan-0", scan).And("on-scan-1", "scan-1", ct.With(scan, ct.Fields{"activationCondition": "=false"}))
	})
}

// deployHolding accepts repeats, but no offset is reset, so there must be none.
func (c *churn) deployHolding(hasID bool, hold func(scan ct.Fields) ct.Element) client.Definition {
	c.deployed++
	result := fmt.Sprintf("={parcel: key, n: value.n, by: %d}", c.deployed)
	scan := ct.Fields{"activationCondition": "=value.n > 0", "correlationKeyExpression": "=key", "resultExpression": result}
	if hasID {
		scan["messageIdExpression"] = "=value.n"
	}
	made, err := c.tryToDeploy(true, "parcel",
		ct.Start("", c.kafka.consuming("scans", ct.Fields{"activationCondition": "=value.n = 0", "resultExpression": result})),
		hold(c.kafka.consuming("scans", scan)))
	require.NoError(c.t, err)
	return made.Definitions[0]
}

func (c *churn) deleteVersion() {
	c.deployVersion()
	c.catchUp()
	at := len(c.versions) - 1 - c.random.IntN(2)
	_, err := c.DeleteResource(boundedContext(c.t), client.DeleteResourceRequest{ResourceKey: c.versions[at].Key, AcceptRepeats: true})
	require.NoError(c.t, err)
	c.versions = append(c.versions[:at], c.versions[at+1:]...)
}

// migrate moves some instances to any version, and through the bridge if its message is another.
// No record from before a deployment is owed to its waits, so it first catches up.
func (c *churn) migrate() {
	c.catchUp()
	keys := c.nodes.endpoint(0).census()
	for range 40 {
		request := client.MigrateRequest{
			InstanceKey: int64(keys[c.random.IntN(len(keys))]), DefinitionKey: c.versions[c.random.IntN(len(c.versions))].Key, Mappings: map[string]string{"hold": "hold"},
		}
		instance, err := c.Instance(boundedContext(c.t), request.InstanceKey)
		require.NoError(c.t, err)
		switch from := instance.Definition.Key; {
		case c.messages[from] != c.messages[request.DefinitionKey]:
			require.ErrorContains(c.t, c.Migrate(boundedContext(c.t), request), "twice or late")
			across := request
			across.DefinitionKey = c.bridge.Key
			require.NoError(c.t, c.Migrate(boundedContext(c.t), across))
			require.NoError(c.t, c.Migrate(boundedContext(c.t), request))
			c.t.Logf("%d has changed its message", request.InstanceKey)
		case from != request.DefinitionKey:
			require.NoError(c.t, c.Migrate(boundedContext(c.t), request))
		}
	}
}

// catchUp waits until the records that are written by now are committed.
func (c *churn) catchUp() {
	var ends kadm.ListedOffsets
	await(c.t, "the topic's ends are known", func() bool {
		var err error
		ends, err = c.kafka.admin.ListEndOffsets(c.t.Context(), "scans")
		return err == nil && ends.Error() == nil
	})
	ends.Each(func(end kadm.ListedOffset) {
		await(c.t, fmt.Sprint("partition ", end.Partition, " is committed"), func() bool {
			offsets, _ := c.kafka.admin.FetchOffsets(c.t.Context(), "scans")
			return offsets["scans"][end.Partition].At >= end.Offset
		})
	})
}

func TestEveryRecordAndEventIsAccountedForThroughChangesAndFaults(t *testing.T) {
	t.Parallel()
	nodes := launch(t, localcluster.Config{Nodes: 3})
	k := newKafka(t, nodes.Nodes[0].Host).start()
	k.makeTopic("scans", 4)
	db := startDatabase(t)
	c := &churn{modeler: nodes.modeler(t), nodes: nodes, kafka: k, messages: map[int64]string{}, random: rand.New(rand.NewPCG(*churnSeed, 0))}
	c.deployBridge()
	c.deployVersion()
	c.deployVersion()
	helpers := []*helper{
		k.connectors(nodes.Cluster).start(), k.connectors(nodes.Cluster).start(),
		newHelper(t, "export", "--kafka", k.Address, "--address", strings.Join(nodes.HTTPAddresses(), ",")).start(),
	}
	copying := nodes.export(db)
	steps := []func(){c.deployVersion, c.deleteVersion, c.migrate, c.migrate, func() {
		other := c.deploy("other", ct.Start("", k.consuming("scans", ct.Fields{"topic.bootstrapServers": "{{secrets.MISSING}}"})))
		helpers[0].awaitProblem(t, "there is no secret MISSING")
		c.delete(other)
	}, func() {
		node := nodes.Nodes[c.random.IntN(3)]
		node.Pause()
		await(t, "a batch is under way", func() bool { return k.isSending("scans") })
		for _, h := range helpers {
			h.signal(syscall.SIGKILL)
			defer h.start()
		}
		node.Kill()
		nodes.revive(node)
		c.deployVersion()
	}, func() {
		k.Kill()
		c.deployVersion()
		require.NoError(t, k.Start(boundedContext(t)))
	}, func() {
		await(t, "the export has begun", func() bool { return db.events() > 0 })
		db.crash()
		db.start()
	}, func() {
		helpers[1].signal(syscall.SIGTERM)
		helpers[1].start()
	}}

	stop := k.scan("scans", 10)
	await(t, "records flow", func() bool { return k.committed("scans") > 0 })
	for range *churnRounds {
		for _, step := range c.random.Perm(len(steps)) {
			steps[step]()
			c.catchUp()
		}
	}
	counts := stop()
	c.catchUp()
	journals := requireEachScanOnce(nodes.endpoint(0), counts)
	k.requireExported(t, journals)
	db.requireJournals(journals)
	copying.stop(syscall.SIGTERM)
}

func (db *database) requireJournals(journals map[rest.Key][]rest.Event) {
	events := 0
	for _, journal := range journals {
		events += len(journal)
	}
	await(db.t, "all events are in the database", func() bool { return db.events() >= events })
	rows, err := query[rest.FeedEvent](db, "SELECT event FROM millrace_events ORDER BY process_instance_key, version")
	require.NoError(db.t, err)
	require.Len(db.t, rows, events)
	for _, row := range rows {
		require.Equal(db.t, journals[row.ProcessInstanceKey][row.Version-1], row.Event)
	}
}

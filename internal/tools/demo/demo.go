// Package demo tells the story of a bad day at Kestrel Parcel, on a real cluster.
package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// Nodes is the smallest cluster that survives a crash.
const Nodes = 3

const (
	// sceneLength is how long the viewer gets to watch after each turn of the story.
	sceneLength = 6 * time.Second
	// timeLimit is several times what the story takes, and ends one that is stuck.
	timeLimit = 3 * time.Minute
)

type demo struct {
	cluster *localcluster.Cluster
	client  *client.Client
	kestrel *kestrel
	began   time.Time
	out     io.Writer
}

// Run narrates to out. An account with problems is not an error.
func Run(ctx context.Context, cluster *localcluster.Cluster, out io.Writer) (Account, error) {
	c, err := client.Dial(cluster.GRPCAddresses())
	if err != nil {
		return Account{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, timeLimit, fmt.Errorf("the demo did not end within %s", timeLimit))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	d := &demo{cluster: cluster, client: c, kestrel: newKestrel(ctx, c, rush, fail), out: out, began: time.Now()}
	account, err := d.play(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return account, err
}

// CarryOn keeps Kestrel in business after the story, so that the console has something to show.
func CarryOn(ctx context.Context, cluster *localcluster.Cluster, out io.Writer) (stop func(), err error) {
	c, err := client.Dial(cluster.GRPCAddresses())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	// The viewer may now break whatever they like, so no failure ends this.
	newKestrel(ctx, c, everyday, func(error) {}).open()
	fmt.Fprintf(out, "\nKestrel goes on with %d shipments a second, some with holds of 48 hours. In the console you can\n"+
		"broadcast port-closed-Hamburg, mend and retry the shipments whose hold is mistyped, or kill a node and watch.\n", time.Second/everyday.gap)
	return func() {
		cancel()
		c.Close()
	}, nil
}

func (d *demo) play(ctx context.Context) (Account, error) {
	for _, scene := range []func(context.Context) error{d.openForBusiness, d.closePort, d.crash, d.restart} {
		if err := scene(ctx); err != nil {
			return Account{}, err
		}
		if err := d.watch(ctx, sceneLength); err != nil {
			return Account{}, err
		}
	}
	shipments := d.kestrel.stopShipping()
	d.narrate("No new shipments. Each of the %d is followed to its end, and its journal is read.", len(shipments))
	account, err := settle(ctx, d.client, shipments)
	if err == nil {
		d.present(account)
	}
	return account, err
}

func (d *demo) openForBusiness(ctx context.Context) error {
	d.narrate("%d nodes are up, each a process with a disk of its own. Watch them in the console:\n\n    http://%s/",
		len(d.cluster.Nodes), d.cluster.Nodes[0].HTTP)
	resources := []client.Resource{{Name: "shipment.bpmn", Content: models.Shipment}}
	if _, err := d.client.Deploy(ctx, client.DeployRequest{Resources: resources}); err != nil {
		return err
	}
	d.narrate("Kestrel Parcel deploys shipment.bpmn and starts %d shipments a second.\n"+
		"A worker books a carrier for each; then it waits for customs, and sits out two timers.", time.Second/rush.gap)
	d.kestrel.open()
	return nil
}

func (d *demo) closePort(ctx context.Context) error {
	d.narrate("A storm closes %s. One signal interrupts every shipment that waits for customs there,\n"+
		"and a worker reroutes each to %s.", closedPort, sparePort)
	return d.kestrel.closePort()
}

// victim is not the node whose address the viewer was given.
func (d *demo) victim() *localcluster.Node { return d.cluster.Nodes[len(d.cluster.Nodes)-1] }

func (d *demo) crash(context.Context) error {
	d.narrate("Now %s (process %d) is killed with SIGKILL, in the middle of its work.\n"+
		"The others take over its shards. Clients repeat what was unanswered, under the same request ids.",
		d.victim().Name, d.victim().PID())
	d.victim().Kill()
	return nil
}

func (d *demo) restart(ctx context.Context) error {
	d.narrate("%s is started again, with the same command line.", d.victim().Name)
	began := time.Now()
	if err := d.victim().Start(); err != nil {
		return err
	}
	if err := d.victim().WaitReady(ctx); err != nil {
		return err
	}
	d.narrate("It has caught up and votes again, after %.1f s.", time.Since(began).Seconds())
	return nil
}

// watch shows how business goes, once a second.
func (d *demo) watch(ctx context.Context, length time.Duration) error {
	for range length / time.Second {
		if !nap.For(ctx, time.Second) {
			return context.Cause(ctx)
		}
		k := d.kestrel
		running := ""
		for _, n := range d.cluster.Nodes {
			if n.PID() == 0 {
				running += "✗"
			} else {
				running += "●"
			}
		}
		d.printf("  %3.0fs  nodes %s  started %4d  booked %4d  rerouted %3d  cleared %4d  slowest start %4d ms\n",
			time.Since(d.began).Seconds(), running, k.started.Load(), k.booked.Load(), k.rerouted.Load(), k.cleared.Load(),
			k.takeSlowest().Milliseconds())
	}
	return nil
}

func (d *demo) present(a Account) {
	if len(a.example) > 0 {
		d.narrate("This is from the journal of %s, which was bound for %s:", a.exampleName, closedPort)
	}
	for _, e := range a.example {
		d.printf("  v%-3d %s  %-19s %-14s %s\n", e.Version, e.Time.Format("15:04:05.000"), e.Type, e.ElementID, e.Variables)
	}
	d.narrate("%d starts were acknowledged, and the shards hold %d instances.\n"+
		"%d were booked once, cleared once and completed once; %d of them were rerouted on the way.\n"+
		"%d timers fired, none more than %d ms after it was due.",
		a.Acknowledged, a.Listed, a.Completed, a.Rerouted, a.TimersFired, a.TimerLateMaxMs)
	if len(a.Problems) == 0 {
		d.narrate("Every shipment is accounted for.")
	}
	for _, problem := range a.Problems {
		d.printf("  WRONG: %s\n", problem)
	}
}

func (d *demo) narrate(format string, args ...any) { d.printf("\n"+format+"\n", args...) }

func (d *demo) printf(format string, args ...any) { fmt.Fprintf(d.out, format, args...) }

// Package localkafka runs a real Kafka broker on loopback, for the example of connectors and the end-to-end tests.
package localkafka

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

const clusterID = "bWlsbHJhY2UtZXhhbXBsZQ"

// A Broker is its own controller.
type Broker struct {
	// Jars is the folder that `make .clients/kafka/built` fills, and Dir one for the broker's data.
	Jars, Dir string
	// Address is for clients. Both are HOST:PORT.
	Address, Controller string
	// Properties are added to the broker's own, and replace them.
	Properties []string

	process *exec.Cmd
	exited  chan struct{}
	output  strings.Builder
}

// Start returns once the broker answers. After Kill it comes back with its data.
func (b *Broker) Start(ctx context.Context) error {
	if b.process == nil {
		if err := b.format(); err != nil {
			return err
		}
	}
	exited := make(chan struct{})
	b.exited = exited
	b.process = b.java("kafka.Kafka", b.settingsFile())
	if err := localcluster.Spawn(b.process, nil, func() { close(exited) }); err != nil {
		close(exited)
		return err
	}
	probe, err := kgo.NewClient(kgo.SeedBrokers(b.Address))
	if err != nil {
		return err
	}
	defer probe.Close()
	for probe.Ping(ctx) != nil || !hasRegistered(ctx, probe) {
		select {
		case <-exited:
			return fmt.Errorf("the Kafka broker has ended: %s", &b.output)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}

func hasRegistered(ctx context.Context, probe *kgo.Client) bool {
	brokers, _ := kadm.NewClient(probe).ListBrokers(ctx)
	return len(brokers) > 0
}

// Kill ends the broker as a crash would.
func (b *Broker) Kill() {
	if b.process != nil && b.process.Process != nil {
		_ = b.process.Process.Kill() // It may have ended already.
		<-b.exited
	}
}

func (b *Broker) settingsFile() string { return filepath.Join(b.Dir, "server.properties") }

func (b *Broker) java(class string, args ...string) *exec.Cmd {
	cmd := exec.Command("java", append([]string{"-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(b.Jars, "*"), class}, args...)...)
	cmd.Stdout = &b.output
	cmd.Stderr = &b.output
	return cmd
}

func (b *Broker) format() error {
	settings := append([]string{
		"process.roles=broker,controller", "node.id=1", "log.dirs=" + filepath.ToSlash(filepath.Join(b.Dir, "data")),
		fmt.Sprintf("listeners=PLAINTEXT://%s,CONTROLLER://%s", b.Address, b.Controller),
		"controller.listener.names=CONTROLLER", "controller.quorum.voters=1@" + b.Controller,
		"offsets.topic.replication.factor=1", "offsets.topic.num.partitions=1",
		"transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1", "transaction.state.log.num.partitions=1",
		// These spare a test the waits that are meant for large clusters.
		"group.initial.rebalance.delay.ms=0", "group.min.session.timeout.ms=1000", "broker.session.timeout.ms=3000", "broker.heartbeat.interval.ms=500",
	}, b.Properties...)
	if err := errors.Join(os.MkdirAll(b.Dir, 0o755), os.WriteFile(b.settingsFile(), []byte(strings.Join(settings, "\n")), 0o600)); err != nil {
		return err
	}
	if err := b.java("kafka.tools.StorageTool", "format", "--cluster-id", clusterID, "--config", b.settingsFile()).Run(); err != nil {
		return fmt.Errorf("cannot run Kafka, which needs Java 17 and `make .clients/kafka/built`: %w: %s", err, &b.output)
	}
	return nil
}

// Package localcluster runs a cluster of real node processes on this machine,
// for up, demo, bench, verify and the end-to-end tests.
package localcluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/security/login"
)

// joinListLength is how many nodes every --join list names.
const joinListLength = 3

// Config describes a cluster. Only Nodes is required.
type Config struct {
	Nodes int
	// Spares are further nodes, which wait for Grow.
	Spares int
	// Binary is the millrace executable; by default, the running one.
	Binary string
	// Dir holds each node's data folder and log. If it is empty, a temporary
	// folder is used and Close removes it.
	Dir string
	// Persistent keeps the nodes' marks past Close, so that the next cluster on
	// Dir does not look to them like a reboot.
	Persistent bool
	// Ports puts the nodes on these ports of 127.0.0.1. If it is nil, they get
	// addresses that no other local cluster has.
	Ports *Ports
	// Flags and Env are added for every node.
	Flags, Env []string
	// CPUs pins the nodes to these cores in turn, CoresPerNode each, or else one. Only Linux can do so.
	CPUs         []int
	CoresPerNode int
	// Memory is each node's budget, unless Flags or the environment name one. The default is its share of the machine's.
	Memory memory.Bytes
	// Secure gives the nodes certificates, and makes them ask for tokens.
	Secure bool
	// Prepare is called for each node before any starts. It may change the
	// node's Advertise, Flags and Env, for instance to put a proxy in front of it.
	Prepare func(*Node) error
}

// A Cluster is a set of nodes, each of which may be running or not.
type Cluster struct {
	Nodes []*Node
	Dir   string
	// Login is the way in, and Admin the flags that make it.
	Login login.Login
	Admin login.Flags

	// isNew says that no node has run in Dir, and that the nodes have yet to found their cluster.
	isNew     bool
	spares    []*Node
	authority *certs.Authority
	// scratch lists the folders that Close removes.
	scratch     []string
	reservation io.Closer
}

// Start launches every node and returns without waiting for them; see
// WaitReady. The nodes die with this process even if Close is never called.
func Start(cfg Config) (*Cluster, error) {
	if cfg.Nodes < 1 || cfg.Nodes+cfg.Spares > maxNodes {
		return nil, fmt.Errorf("a local cluster has 1 to %d nodes, not %d", maxNodes, cfg.Nodes+cfg.Spares)
	}
	c := &Cluster{}
	if err := c.layOut(cfg); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_, err := os.Stat(c.Nodes[0].LogFile)
	c.isNew = os.IsNotExist(err)
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) layOut(cfg Config) (err error) {
	if cfg.Binary == "" {
		cfg.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	marks, err := c.makeFolders(cfg)
	if err != nil {
		return err
	}
	if cfg.Secure {
		if err := c.makeCredentials(); err != nil {
			return err
		}
	}
	var addresses []Addresses
	if cfg.Ports != nil {
		addresses, err = cfg.Ports.addresses(cfg.Nodes + cfg.Spares)
	} else {
		addresses, c.reservation, err = reserveAddresses(cfg.Nodes + cfg.Spares)
	}
	if err != nil {
		return err
	}
	for i, a := range addresses {
		n := newNode(cfg, i, a, c.Dir, marks)
		if cfg.Prepare != nil {
			if err := cfg.Prepare(n); err != nil {
				return err
			}
		}
		if err := c.secure(n); err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, n)
	}
	join := c.collect(func(n *Node) string { return n.Advertise })[:min(cfg.Nodes, joinListLength)]
	for _, n := range c.Nodes {
		n.membership = []string{"--join", strings.Join(join, ","), "--expect", strconv.Itoa(cfg.Nodes)}
	}
	c.spares = c.Nodes[cfg.Nodes:]
	c.Nodes = c.Nodes[:cfg.Nodes:cfg.Nodes]
	return nil
}

// ErrNoSpares means that Config.Spares has been used up.
var ErrNoSpares = errors.New("the cluster has too few spare nodes")

// Grow starts some spare nodes, which join the cluster, and adds them to Nodes.
func (c *Cluster) Grow(count int) (added []*Node, err error) {
	if count > len(c.spares) {
		return nil, ErrNoSpares
	}
	added = c.spares[:count]
	c.spares = c.spares[count:]
	for _, n := range added {
		c.Nodes = append(c.Nodes, n)
		err = errors.Join(err, n.Start())
	}
	return added, err
}

// makeFolders settles c.Dir and returns the folder for marks, which has to be
// one that a reboot empties.
func (c *Cluster) makeFolders(cfg Config) (marks string, err error) {
	if cfg.Dir == "" {
		cfg.Dir, err = os.MkdirTemp("", "millrace-")
		if err != nil {
			return "", err
		}
		c.scratch = append(c.scratch, cfg.Dir)
	}
	c.Dir, err = filepath.Abs(cfg.Dir)
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(c.Dir))
	marks = filepath.Join(volatileFolder(), fmt.Sprintf("millrace-local-%x", sum[:8]))
	if !cfg.Persistent {
		c.scratch = append(c.scratch, marks)
	}
	if NodesIn(c.Dir) == 0 {
		// Marks left by a deleted cluster would make blank nodes look wiped.
		if err := os.RemoveAll(marks); err != nil {
			return "", err
		}
	}
	return marks, os.MkdirAll(c.Dir, 0o755)
}

// NodesIn counts the nodes that an earlier cluster left in dir.
func NodesIn(dir string) int {
	for i := 0; ; i++ {
		if _, err := os.Stat(logFile(dir, i)); err != nil {
			return i
		}
	}
}

// HTTPAddresses lists where the nodes serve REST, in order.
func (c *Cluster) HTTPAddresses() []string {
	return c.collect(func(n *Node) string { return n.HTTP })
}

// GRPCAddresses lists where the nodes serve gRPC, in order.
func (c *Cluster) GRPCAddresses() []string {
	return c.collect(func(n *Node) string { return n.GRPC })
}

func (c *Cluster) collect(field func(*Node) string) []string {
	values := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		values[i] = field(n)
	}
	return values
}

// WaitReady returns once every node has said that it is ready, or with an error
// as soon as one has exited.
func (c *Cluster) WaitReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if c.isNew {
		c.isNew = false
		go c.Nodes[0].orderFounding(ctx)
	}
	for _, n := range c.Nodes {
		group.Go(func() error { return n.WaitReady(ctx) })
	}
	return group.Wait()
}

// Stop shuts all nodes down at once, gracefully.
func (c *Cluster) Stop() error {
	var group errgroup.Group
	for _, n := range c.Nodes {
		group.Go(n.Stop)
	}
	return group.Wait()
}

// Restart stops all nodes and starts them again, with nothing in their memory.
func (c *Cluster) Restart() error { return errors.Join(c.Stop(), c.startAll()) }

// RestartCold is Restart, and on Linux it also drops the nodes' files from the page cache.
func (c *Cluster) RestartCold() error { return errors.Join(c.Stop(), c.Uncache(), c.startAll()) }

// Uncache drops the nodes' files from the page cache, on Linux. The nodes may be running.
func (c *Cluster) Uncache() error {
	return filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = uncache(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (c *Cluster) startAll() (err error) {
	for _, n := range c.Nodes {
		err = errors.Join(err, n.Start())
	}
	return err
}

// Close kills whatever still runs and removes what was temporary.
func (c *Cluster) Close() (err error) {
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, dir := range c.scratch {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	if c.reservation != nil {
		err = errors.Join(err, c.reservation.Close())
		c.reservation = nil
	}
	return err
}

package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/security/login"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// servers is the cluster under test.
type servers struct {
	// http and grpc are the nodes that this generator talks to.
	http, grpc []string
	// all has the HTTP address of every node.
	all   []string
	login login.Login
	// cores is zero if it is not known.
	cores int

	// own is nil for a cluster that was already running.
	own *localcluster.Cluster
	// stopGuard lets the nodes exit without ending the run.
	stopGuard context.CancelFunc
}

// coresPerNode is one if it is not known.
func (s *servers) coresPerNode() int { return max(1, s.cores/len(s.all)) }

// dial returns an endpoint for one of the generator's nodes.
func (s *servers) dial(node int, protocol string) (endpoint, error) {
	switch protocol {
	case REST:
		return newRESTEndpoint(s.login, s.http[node]), nil
	case Zeebe:
		return newZeebeEndpoint(s.login, s.grpc[node], s.http[node])
	default:
		return newStreamEndpoint(s.login, s.grpc[node])
	}
}

func (r *run) openServers() (*servers, error) {
	if len(r.cfg.CPUs) > 0 {
		if err := localcluster.PinSelf(r.cfg.CPUs); err != nil {
			return nil, err
		}
	}
	if len(r.cfg.Addresses) > 0 {
		return r.discover()
	}
	return r.startServers()
}

// discover finds out where each of the given nodes serves gRPC.
func (r *run) discover() (*servers, error) {
	in, err := r.cfg.Login.Login()
	if err != nil {
		return nil, err
	}
	s := &servers{http: r.cfg.Addresses, login: in, cores: r.cfg.ServerCores}
	if r.cfg.Night != nil {
		if err := r.awaitReady(s); err != nil {
			return nil, err
		}
	}
	var nodes []client.Node
	for _, address := range s.http {
		var self client.Node
		self, nodes, err = r.identify(in, address, nodes)
		if err != nil {
			return nil, err
		}
		// The host that reached the node's HTTP is a better guess than the one it knows itself by.
		host, _, _ := net.SplitHostPort(address)
		_, port, _ := net.SplitHostPort(self.GRPCAddress)
		s.grpc = append(s.grpc, net.JoinHostPort(host, port))
	}
	for _, n := range nodes {
		s.all = append(s.all, n.Address)
	}
	return s, nil
}

// identify returns the node at an address, and all nodes. It asks only if the address is not among
// those known already, because a node that is asked surveys the whole cluster.
func (r *run) identify(in login.Login, address string, known []client.Node) (self client.Node, all []client.Node, err error) {
	d := newRESTEndpoint(in, address)
	defer d.Close()
	at := slices.IndexFunc(known, func(n client.Node) bool { return n.Address == address })
	if at >= 0 && d.passes(r.ctx, "/healthz", attemptTimeout) {
		return known[at], known, nil
	}
	var cluster struct {
		Self  int64
		Nodes []client.Node
	}
	if err := d.call(r.ctx, "/api/v1/cluster", "", nil, &cluster); err != nil {
		return self, nil, fmt.Errorf("--address %s must be where a running node serves HTTP: %w", address, err)
	}
	at = slices.IndexFunc(cluster.Nodes, func(n client.Node) bool { return n.ID == cluster.Self })
	if at < 0 {
		return self, nil, fmt.Errorf("%s has not joined a cluster yet: wait for its /readyz", address)
	}
	return cluster.Nodes[at], cluster.Nodes, nil
}

func (r *run) startServers() (*servers, error) {
	if r.cfg.Dir != "" && localcluster.NodesIn(r.cfg.Dir) > 0 {
		return nil, fmt.Errorf("--data %s holds a cluster already: name an empty folder", r.cfg.Dir)
	}
	cpus := localcluster.AllowedCPUs()
	nodes := r.cfg.Nodes
	s := &servers{cores: cmp.Or(len(cpus), runtime.NumCPU())}
	cfg := localcluster.Config{Nodes: nodes, Spares: r.cfg.spareNodes(), Binary: r.cfg.Binary, Dir: r.cfg.Dir, Secure: r.cfg.Secure}
	each := max(1, r.cfg.NodeCores)
	if r.wait > 0 {
		cfg.Memory = memory.Bytes(each * seasonMemory)
	}
	if pinned := (nodes + cfg.Spares) * each; !r.cfg.Unpinned && 0 < nodes && pinned < len(cpus) {
		s.cores = nodes * each
		cfg.CPUs = cpus[:pinned]
		cfg.CoresPerNode = each
		if err := localcluster.PinSelf(cpus[pinned:]); err != nil {
			return nil, err
		}
		r.say("starting %d nodes on cores %v, %d each; the generator has %v", nodes, cfg.CPUs, each, cpus[pinned:])
	} else {
		r.say("starting %d nodes, which share %d cores with the generator", nodes, s.cores)
	}
	var err error
	s.own, err = localcluster.Start(cfg)
	if err != nil {
		return nil, err
	}
	s.http = s.own.HTTPAddresses()
	s.grpc = s.own.GRPCAddresses()
	s.all = s.own.HTTPAddresses()
	s.login = s.own.Login
	return s, r.guard(s)
}

// guard waits for the run's own nodes to be ready, and ends the run if one exits.
func (r *run) guard(s *servers) error {
	var guarding context.Context
	guarding, s.stopGuard = context.WithCancel(r.ctx)
	for _, n := range s.own.Nodes {
		exited := n.Exited()
		go func() {
			select {
			case <-exited:
			case <-guarding.Done():
			}
			if guarding.Err() == nil {
				r.abort(n.ExitError())
			}
		}()
	}
	ctx, cancel := context.WithTimeout(r.ctx, stallTimeout)
	defer cancel()
	err := s.own.WaitReady(ctx)
	return cmp.Or(context.Cause(r.ctx), err)
}

// chill restarts the nodes, if they are the run's own, so that what was loaded
// is no longer in their memory.
func (r *run) chill() {
	if r.servers.own != nil {
		r.restartOwn(r.servers.own.Restart)
	}
}

func (r *run) restartOwn(restart func() error) {
	s := r.servers
	if r.ctx.Err() != nil {
		return
	}
	r.say("restarting the nodes")
	s.stopGuard()
	err := restart()
	if err == nil {
		err = r.guard(s)
	}
	if err != nil {
		r.abort(err)
	}
	r.reconnect()
}

// reconnect waits for any answer through each endpoint, which shows that it has connected again.
func (r *run) reconnect() {
	var all sync.WaitGroup
	for _, d := range r.endpoints {
		all.Go(func() {
			for pause := firstPause; r.backOff(&pause); {
				if _, err := d.View(r.ctx, 1, 0); !transient(err) {
					break
				}
			}
		})
	}
	all.Wait()
}

// awaitReady waits for the nodes that this generator talks to, which may just have been restarted.
func (r *run) awaitReady(s *servers) error {
	since := time.Now()
	for _, address := range s.http {
		d := newRESTEndpoint(s.login, address)
		defer d.Close()
		stop := every(progressInterval, func() { r.say("waiting for %s to be ready", address) })
		ready := d.passes(r.ctx, "/readyz", attemptTimeout)
		for !ready && time.Since(since) < stallTimeout && r.sleepUntil(time.Now().Add(healthInterval)) {
			ready = d.passes(r.ctx, "/readyz", attemptTimeout)
		}
		stop()
		if !ready {
			return cmp.Or(context.Cause(r.ctx), fmt.Errorf("%s was not ready within %s: see its /readyz, or leave it out of --address", address, stallTimeout))
		}
	}
	return nil
}

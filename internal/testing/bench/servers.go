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
	"github.com/millrace-io/millrace/internal/security/login"
	"github.com/millrace-io/millrace/internal/testing/localcluster"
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

// discover asks each of the given nodes where it serves gRPC.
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
	for _, address := range s.http {
		var cluster client.Cluster
		d := newRESTEndpoint(in, address)
		err := d.call(r.ctx, "/api/v1/cluster", "", nil, &struct {
			Self  *int64
			Nodes *[]client.Node
		}{&cluster.Self, &cluster.Nodes})
		d.Close()
		if err != nil {
			return nil, fmt.Errorf("--address %s must be where a running node serves HTTP: %w", address, err)
		}
		self := slices.IndexFunc(cluster.Nodes, func(n client.Node) bool { return n.ID == cluster.Self })
		if self < 0 {
			return nil, fmt.Errorf("%s has not joined a cluster yet: wait for its /readyz", address)
		}
		// The host that reached the node's HTTP is a better guess than the one it knows itself by.
		host, _, _ := net.SplitHostPort(address)
		_, port, _ := net.SplitHostPort(cluster.Nodes[self].GRPCAddress)
		s.grpc = append(s.grpc, net.JoinHostPort(host, port))
		s.all = s.all[:0]
		for _, n := range cluster.Nodes {
			s.all = append(s.all, n.Address)
		}
	}
	return s, nil
}

func (r *run) startServers() (*servers, error) {
	if r.cfg.Dir != "" && localcluster.NodesIn(r.cfg.Dir) > 0 {
		return nil, fmt.Errorf("--data %s holds a cluster already: name an empty folder", r.cfg.Dir)
	}
	cpus := localcluster.AllowedCPUs()
	nodes := r.cfg.Nodes
	s := &servers{cores: cmp.Or(len(cpus), runtime.NumCPU())}
	cfg := localcluster.Config{Nodes: nodes, Binary: r.cfg.Binary, Dir: r.cfg.Dir, Secure: r.cfg.Secure}
	if !r.cfg.Unpinned && 0 < nodes && nodes < len(cpus) {
		s.cores = nodes
		cfg.CPUs = cpus[:nodes]
		if err := localcluster.PinSelf(cpus[nodes:]); err != nil {
			return nil, err
		}
		r.say("starting %d nodes on cores %v, one each; the generator has %v", nodes, cfg.CPUs, cpus[nodes:])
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

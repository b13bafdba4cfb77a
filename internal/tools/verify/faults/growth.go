package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These faults only set shards splitting and moving. The moves go on into the next rounds,
// and meet whatever those bring.

const (
	// spareNodes may join during a run.
	spareNodes = 3
	// replaceAfter is the nodes' period of grace, which no other fault outlasts.
	replaceAfter = 20 * time.Second
	// handOverTimeout covers the catalog's wait for a lull, and the copying of a shard.
	handOverTimeout = 15 * time.Second
)

// What a node logs when it has stopped serving a shard, and when it begins to serve a successor.
const givingLine, takingLine = "sealed for a move", "taking over from its parent"

// join starts a spare node, or drains one if there is none left.
func (s *strike) join(meanwhile func() error) error {
	s.mu.Lock()
	joined, err := s.Cluster.Grow(1)
	s.mu.Unlock()
	if errors.Is(err, localcluster.ErrNoSpares) {
		return s.drain(meanwhile)
	} else if err != nil {
		return err
	}
	f := s.begin(record.Join, nil, nil)
	f.Effect = "started " + joined[0].HTTP
	defer s.end(f)
	s.insist(func() bool { return s.observer.Layout().ID(joined[0].HTTP) != 0 })
	s.observer.Welcome(joined[0].HTTP)
	s.nodes = append(s.nodes, joined[0])
	return meanwhile()
}

// drain has a node give up its shards, and take its share again however far that has got.
func (s *strike) drain(meanwhile func() error) error {
	victim := s.one()
	f := s.begin(record.Drain, victim, nil)
	defer s.end(f)
	if s.orderDrain(victim[0], false) {
		f.Effect = "the drain was accepted"
	}
	err := meanwhile()
	s.orderDrain(victim[0], true)
	return err
}

// orderDrain insists, since an order of unknown outcome could take effect after its cancellation.
func (s *strike) orderDrain(victim *localcluster.Node, cancel bool) (accepted bool) {
	web := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	path := fmt.Sprintf("/api/v1/nodes/%d/drain", s.layout.ID(victim.HTTP))
	body := fmt.Sprintf(`{"cancel":%t}`, cancel)
	s.insist(func() bool {
		resp, err := web.Post("http://"+s.one()[0].HTTP+path, "application/json", strings.NewReader(body))
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		accepted = resp.StatusCode == http.StatusNoContent
		return resp.StatusCode < http.StatusInternalServerError
	})
	return accepted
}

// insist tries until it succeeds, even past the end of the run, whose audit needs the shards at rest.
func (s *strike) insist(try func() bool) {
	bounded, stop := context.WithTimeout(context.WithoutCancel(s.ctx), time.Minute)
	defer stop()
	for !try() && nap.For(bounded, 100*time.Millisecond) {
	}
}

// outlastGrace keeps a node down until its replicas are being made again on others.
func (s *strike) outlastGrace() error {
	victim := s.one()
	f := s.begin(record.Replace, victim, nil)
	defer s.end(f)
	_, restart := s.kill(record.Kill, victim)
	s.hold(replaceAfter+4*time.Second, replaceAfter+12*time.Second)
	if slices.ContainsFunc(s.observer.Layout().Nodes, func(n record.Node) bool { return n.Gone }) {
		f.Effect = "the cluster gave the node up"
	}
	return restart()
}

// reshape returns a plan that does no more than set shards moving.
func reshape(cause func(*strike, func() error) error) func(*strike) error {
	return func(s *strike) error {
		return cause(s, func() error {
			s.hold(3*time.Second, 10*time.Second)
			return nil
		})
	}
}

// ambush returns a plan that sets shards moving, and at the first hand-over harms each
// node that is the first to log one of some lines.
func ambush(cause func(*strike, func() error) error, lines ...string) func(*strike) error {
	return func(s *strike) error {
		return cause(s, func() (err error) {
			logs := s.followLogs()
			defer logs.close()
			var restarts []func() error
			for _, line := range lines {
				if n := logs.await(s.ctx, line); n != nil {
					restart, harmErr := s.ruin(n)
					restarts = append(restarts, restart)
					err = errors.Join(err, harmErr)
				}
			}
			s.hold(0, 4*time.Second)
			for _, restart := range restarts {
				err = errors.Join(err, restart())
			}
			return err
		})
	}
}

// followedLogs are the nodes' logs from some moment on. A hand-over takes milliseconds,
// so nothing else would tell of it in time.
type followedLogs []*followedLog

type followedLog struct {
	node *localcluster.Node
	file *os.File
	text []byte
}

func (s *strike) followLogs() (logs followedLogs) {
	for _, n := range s.nodes {
		if file, err := os.Open(n.LogFile); err == nil {
			_, _ = file.Seek(0, io.SeekEnd) // At worst an old line springs the ambush early.
			logs = append(logs, &followedLog{node: n, file: file})
		}
	}
	return logs
}

// await returns a running node that has logged a line, or nil.
func (logs followedLogs) await(ctx context.Context, line string) *localcluster.Node {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	for nap.For(ctx, time.Millisecond) {
		for _, log := range logs {
			more, _ := io.ReadAll(log.file) // What could not be read now will be the next time.
			log.text = append(log.text, more...)
			if log.node.PID() != 0 && bytes.Contains(log.text, []byte(line)) {
				return log.node
			}
		}
	}
	return nil
}

func (logs followedLogs) close() {
	for _, log := range logs {
		log.file.Close()
	}
}

package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// notice lets every generator hear of a start before it comes.
	notice      = 500 * time.Millisecond
	redialAfter = 100 * time.Millisecond
)

// A rendezvous joins the generators of a run, so that they begin each trial together and
// judge it by the measurements of all. The first listens, and the others connect to it.
type rendezvous struct {
	hosting bool
	lines   []line
}

type line struct {
	*json.Encoder
	*json.Decoder
}

// meet returns once all generators are there. The rendezvous ends with ctx.
func meet(ctx context.Context, cfg Config) (*rendezvous, error) {
	m := &rendezvous{hosting: cfg.Generator == 0}
	arriving, stop := context.WithTimeout(ctx, stallTimeout)
	defer stop()
	next := func() (net.Conn, error) { return dialUntil(arriving, cfg.Meet) }
	expected := 1
	if m.hosting {
		listener, err := net.Listen("tcp", cfg.Meet)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(arriving, func() { _ = listener.Close() })
		next = listener.Accept
		expected = cfg.Generators - 1
	}
	for range expected {
		conn, err := next()
		if err != nil {
			return nil, errors.Join(arriving.Err(), err)
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		m.lines = append(m.lines, line{json.NewEncoder(conn), json.NewDecoder(conn)})
	}
	return m, nil
}

func dialUntil(ctx context.Context, address string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || ctx.Err() != nil {
			return conn, err
		}
		time.Sleep(redialAfter)
	}
}

func exchangeAt[T any](m *rendezvous, own T) (all []T, err error) {
	if !m.hosting {
		if err := m.lines[0].Encode(own); err != nil {
			return nil, err
		}
		err = m.lines[0].Decode(&all)
		return all, err
	}
	all = make([]T, 1+len(m.lines))
	all[0] = own
	for i, l := range m.lines {
		if err := l.Decode(&all[1+i]); err != nil {
			return nil, err
		}
	}
	for _, l := range m.lines {
		if err := l.Encode(all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// compare waits for the other generators to call it too, and returns what each gave.
func compare[T any](r *run, own T) []T {
	if r.rendezvous == nil || r.ctx.Err() != nil {
		return []T{own}
	}
	all, err := exchangeAt(r.rendezvous, own)
	if err != nil {
		r.abort(fmt.Errorf("another generator has stopped: %w", err))
		return []T{own}
	}
	return all
}

// together returns a time that is at least d away for every generator.
func (r *run) together(d time.Duration) time.Time {
	return slices.MaxFunc(compare(r, time.Now().Add(d)), time.Time.Compare)
}

// pool adds up the generators' measurements of a trial.
func (r *run) pool(own *meter) *meter {
	sum := newMeter()
	sum.Start = own.Start
	sum.Duration = own.Duration
	for _, m := range compare(r, own) {
		sum.absorb(m)
	}
	return sum
}

func (r *run) allSound() bool { return !slices.Contains(compare(r, r.sound()), false) }

// dealAddresses returns the nodes that this generator talks to. Generators that were all given the same
// list take its nodes in turn, provided that each gets two, since a duplicate goes to another node.
func (r *run) dealAddresses() (own []string) {
	given := r.cfg.Addresses
	differ := slices.ContainsFunc(compare(r, given), func(other []string) bool { return !slices.Equal(other, given) })
	if differ || len(given) < 2*r.cfg.Generators {
		return given
	}
	for i := r.cfg.Generator; i < len(given); i += r.cfg.Generators {
		own = append(own, given[i])
	}
	return own
}

// sum adds up a number over all generators.
func (r *run) sum(own int) (total int) {
	for _, n := range compare(r, own) {
		total += n
	}
	return total
}

// decided returns what the first generator's decide returns, once all generators have got this far.
func decided[T any](r *run, decide func() T) T {
	r.together(0)
	var own T
	if r.cfg.Generator == 0 {
		own = decide()
	}
	return compare(r, own)[0]
}

package workload

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	auditors = 64
	// auditTimeout is how long the audit repeats a read before it records the failure.
	auditTimeout = 20 * time.Second
)

// noteKey remembers what the audit must look up.
func (w *Workload) noteKey(call record.Call) {
	if call.OK() && call.Key != 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.acknowledged[subject{call.Op, call.Key}] = struct{}{}
	}
}

// A subject is an instance, a message or a signal, by the write that made it.
type subject struct {
	op  record.Op
	key record.Key
}

// persist repeats a read until it is conclusive. Once one read has outlasted
// that timeout the cluster is plainly broken, and the others try only once.
func (a *actor) persist(read func() record.Exchange) {
	began := record.Now()
	for !read().Conclusive() && !a.exasperated.Load() && nap.For(a.ctx, 100*time.Millisecond) {
		if a.auditing.Load() && record.Now().Sub(began) > auditTimeout {
			a.exasperated.Store(true)
		}
	}
}

// list returns the shards whose own listings have each key.
func (a *actor) list() (map[record.Key][]int, error) {
	listed := map[record.Key][]int{}
	for _, shard := range a.Layout().Shards {
		keys, err := a.listBetween(shard.ID, 0, math.MaxInt64, 0)
		if err != nil {
			return listed, err
		}
		for _, key := range keys {
			listed[key] = append(listed[key], shard.ID)
		}
	}
	return listed, nil
}

// listBetween returns the keys that a shard lists after one and up to another. A page size of zero is the shard's own.
func (a *actor) listBetween(shard int, after, last record.Key, pageSize int) (keys []record.Key, err error) {
	for after < last {
		var page struct{ Keys []record.Key }
		var answer record.Exchange
		m := get("/api/v1/shards/%d/instances?after=%d", shard, after)
		if pageSize > 0 {
			m.path += fmt.Sprint("&limit=", pageSize)
		}
		a.persist(func() record.Exchange {
			answer = a.exchange(a.ctx, a.anyNode(), m, &page).Exchange
			return answer
		})
		if !answer.OK() {
			return keys, fmt.Errorf("shard %d does not list its instances: %s", shard, answer)
		}
		if len(page.Keys) == 0 {
			break
		}
		for _, key := range page.Keys {
			if key <= after {
				return keys, fmt.Errorf("shard %d lists %d after %d, which is not ascending", shard, key, after)
			}
			if key <= last {
				keys = append(keys, key)
			}
			after = key
		}
	}
	return keys, nil
}

// audit records all that the cluster holds from this run.
func (a *actor) audit() error {
	a.auditing.Store(true)
	began := record.Now()
	list := a.list
	if a.ownOnly {
		list = a.listOwn
	}
	listed, err := list()
	if err != nil {
		return a.abandonAudit(err)
	}
	subjects := maps.Clone(a.acknowledged)
	for key := range listed {
		if a.foreign[key] == nil {
			subjects[subject{record.Start, key}] = struct{}{}
		}
	}
	inParallel(a, maps.Keys(subjects), func(a *actor, s subject) {
		switch s.op {
		case record.Start:
			a.auditInstance(s.key, listed[s.key])
		case record.Publish, record.Signal:
			a.persist(func() record.Exchange { return a.readStatus(a.anyNode(), s) })
		}
	})
	a.auditViews()
	a.consume(&a.feed)
	if err := a.ctx.Err(); err != nil {
		return err
	}
	a.log.Write(record.Entry{Audit: &record.Audit{Began: began, Ended: record.Now(), ClockShift: record.ClockShift(), FeedRead: true}})
	return nil
}

// abandonAudit ends the record of a cluster that cannot be read back, so that the run
// ends in a verdict against it. A run that was interrupted gets no verdict.
func (w *Workload) abandonAudit(reason error) error {
	if err := context.Cause(w.ctx); err != nil {
		return err
	}
	now := record.Now()
	w.log.Write(record.Entry{Audit: &record.Audit{Began: now, Ended: now, Abandoned: reason.Error()}})
	return nil
}

func inParallel[T any](a *actor, items iter.Seq[T], do func(*actor, T)) {
	queue := make(chan T, auditors)
	go func() {
		defer close(queue)
		for item := range items {
			queue <- item
		}
	}()
	a.together(slices.Repeat([]func(*actor){func(a *actor) {
		for item := range queue {
			do(a, item)
		}
	}}, auditors)...)
}

func (a *actor) auditJournal(key record.Key) record.Instance {
	instance := record.Instance{Key: key}
	for {
		var read record.Read
		var page []event
		a.persist(func() record.Exchange {
			read, page = a.readJournal(key, len(instance.Events)+1)
			return read.Exchange
		})
		instance.Exchange = read.Exchange
		for _, e := range page {
			instance.Events = append(instance.Events, record.Event(e))
		}
		if len(page) == 0 || len(instance.Events) >= read.Version {
			return instance
		}
	}
}

// auditInstance reads the journal last, so that it covers what the other reads saw.
func (a *actor) auditInstance(key record.Key, shards []int) {
	var state, view record.Read
	var process string
	a.persist(func() record.Exchange {
		state = a.readInstance(key)
		return state.Exchange
	})
	a.persist(func() record.Exchange {
		view, process = a.readView(key, state.Version)
		return view.Exchange
	})
	if process != "" && !strings.HasPrefix(process, a.prefix) {
		return
	}
	instance := a.auditJournal(key)
	instance.Process = process
	instance.Shards = shards
	a.log.Write(record.Entry{Instance: &instance})
}

func (a *actor) readStatus(via node, s subject) record.Exchange {
	path := map[record.Op]string{record.Publish: "messages", record.Signal: "signals"}[s.op]
	var answer struct {
		State      string
		Final      bool
		Deliveries []struct{ ProcessInstanceKey record.Key }
		Complete   bool
		Delivered  int
	}
	status := record.Status{Op: s.op, Key: s.key}
	status.Exchange = a.exchange(a.ctx, via, get("/api/v1/%s/%d", path, s.key), &answer).Exchange
	status.State = answer.State
	status.Final = answer.Final
	status.Complete = answer.Complete
	status.Delivered = answer.Delivered
	for _, d := range answer.Deliveries {
		status.Takers = append(status.Takers, d.ProcessInstanceKey)
	}
	a.log.Write(record.Entry{Status: &status})
	return status.Exchange
}

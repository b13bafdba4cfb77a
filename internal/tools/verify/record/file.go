package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"unique"

	"golang.org/x/sync/errgroup"
)

// An Entry is one line of a record. Exactly one field is set.
type Entry struct {
	Run      *Run      `json:",omitempty"`
	Call     *Call     `json:",omitempty"`
	Read     *Read     `json:",omitempty"`
	Search   *Search   `json:",omitempty"`
	Count    *Count    `json:",omitempty"`
	Feed     *FeedPage `json:",omitempty"`
	Lease    *Lease    `json:",omitempty"`
	Layout   *Layout   `json:",omitempty"`
	Fault    *Fault    `json:",omitempty"`
	Recovery *Recovery `json:",omitempty"`
	Instance *Instance `json:",omitempty"`
	Status   *Status   `json:",omitempty"`
	Audit    *Audit    `json:",omitempty"`

	Probe        *Probe            `json:",omitempty"`
	Definitions  *DefinitionSearch `json:",omitempty"`
	Intervention *Intervention     `json:",omitempty"`
	Syncs        *Syncs            `json:",omitempty"`
	ClockStep    *ClockStep        `json:",omitempty"`
}

// A Writer appends entries to a record, from any goroutine.
type Writer struct {
	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewWriter returns a Writer that buffers until Flush.
func NewWriter(out io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(out, 1<<20)} }

// Write appends e. A failure is reported by Flush.
func (w *Writer) Write(e Entry) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.out.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush writes out what is buffered, and returns the first error so far.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.out.Flush())
}

// A Record is a whole run in memory.
type Record struct {
	Run        Run
	Calls      []*Call
	Reads      []*Read
	Searches   []*Search
	Counts     []*Count
	Feed       []*FeedPage
	Leases     []*Lease
	Layouts    []*Layout
	Faults     []*Fault
	Recoveries []*Recovery
	Instances  []*Instance
	Statuses   []*Status
	Audit      Audit

	Probes        []*Probe
	Definitions   []*DefinitionSearch
	Interventions []*Intervention
	Syncs         []*Syncs
	ClockSteps    []*ClockStep
}

const (
	// Decoding dominates the check of a long run, so lines are decoded in
	// parallel, this many at a time.
	linesPerBatch = 1 << 15
	longestLine   = 64 << 20
)

// Load reads what a Writer wrote.
func Load(in io.Reader) (*Record, error) {
	r := new(Record)
	scanner := bufio.NewScanner(in)
	scanner.Buffer(nil, longestLine)
	for first := 1; ; first += linesPerBatch {
		var lines [][]byte
		for len(lines) < linesPerBatch && scanner.Scan() {
			lines = append(lines, slices.Clone(scanner.Bytes()))
		}
		entries, err := decode(lines, first)
		err = errors.Join(err, scanner.Err())
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			r.add(e)
		}
		if len(lines) < linesPerBatch {
			break
		}
	}
	if r.Audit.Ended == 0 || len(r.Layouts) == 0 {
		return nil, errors.New("the record ends before its audit, so it cannot be checked: record again and let the run finish")
	}
	return r, nil
}

func decode(lines [][]byte, first int) ([]Entry, error) {
	entries := make([]Entry, len(lines))
	var group errgroup.Group
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		group.Go(func() error {
			for i := worker; i < len(lines); i += workers {
				if err := json.Unmarshal(lines[i], &entries[i]); err != nil {
					return fmt.Errorf("line %d of the record: %w", first+i, err)
				}
			}
			return nil
		})
	}
	return entries, group.Wait()
}

func (r *Record) add(e Entry) {
	switch {
	case e.Run != nil:
		r.Run = *e.Run
	case e.Call != nil:
		share(&e.Call.Node, &e.Call.Process, &e.Call.Name)
		r.Calls = append(r.Calls, e.Call)
	case e.Read != nil:
		share(&e.Read.Node, &e.Read.State, (*string)(&e.Read.Source))
		r.Reads = append(r.Reads, e.Read)
	case e.Search != nil:
		r.Searches = append(r.Searches, e.Search)
	case e.Count != nil:
		r.Counts = append(r.Counts, e.Count)
	case e.Feed != nil:
		r.Feed = append(r.Feed, e.Feed)
	case e.Lease != nil:
		r.Leases = append(r.Leases, e.Lease)
	case e.Layout != nil:
		r.Layouts = append(r.Layouts, e.Layout)
	case e.Fault != nil:
		r.Faults = append(r.Faults, e.Fault)
	case e.Recovery != nil:
		r.Recoveries = append(r.Recoveries, e.Recovery)
	case e.Instance != nil:
		e.Instance.Events = slices.Clone(e.Instance.Events) // Decoding leaves up to half of the array spare.
		for i := range e.Instance.Events {
			share(&e.Instance.Events[i].Type, &e.Instance.Events[i].Element)
		}
		r.Instances = append(r.Instances, e.Instance)
	case e.Status != nil:
		r.Statuses = append(r.Statuses, e.Status)
	case e.Probe != nil:
		share(&e.Probe.Node, &e.Probe.Detail)
		r.Probes = append(r.Probes, e.Probe)
	case e.Definitions != nil:
		r.Definitions = append(r.Definitions, e.Definitions)
	case e.Intervention != nil:
		r.Interventions = append(r.Interventions, e.Intervention)
	case e.Syncs != nil:
		r.Syncs = append(r.Syncs, e.Syncs)
	case e.ClockStep != nil:
		r.ClockSteps = append(r.ClockSteps, e.ClockStep)
	case e.Audit != nil:
		r.Audit = *e.Audit
	}
}

// share keeps one copy of strings that recur millions of times.
func share(texts ...*string) {
	for _, text := range texts {
		*text = unique.Make(*text).Value()
	}
}

// Addresses lists every node that the cluster ever listed, sorted.
func (r *Record) Addresses() []string {
	var all []string
	for _, l := range r.Layouts {
		for _, n := range l.Nodes {
			if n.Address != "" && !slices.Contains(all, n.Address) {
				all = append(all, n.Address)
			}
		}
	}
	slices.Sort(all)
	return all
}

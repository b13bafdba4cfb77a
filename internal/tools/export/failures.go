package export

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// failures has the cursors whose last read has failed. Such a read can take seconds, so only one worker at a time
// tries them, and the others go on with the shards that answer.
type failures struct {
	mu sync.Mutex
	// pauses has the latest pause of each, by the cursor's id.
	pauses map[int64]time.Duration
	// retrying says that some worker has taken one, or may be about to.
	retrying bool
}

// A turn is one worker's taking and reading of a cursor.
type turn struct {
	*failures
	// avoided has the cursors that it must not take. It is never nil, which the database would take for unknown.
	avoided  []int64
	mayRetry bool
}

func (f *failures) begin() *turn {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := &turn{failures: f, avoided: []int64{}, mayRetry: !f.retrying}
	if f.retrying {
		t.avoided = slices.AppendSeq(t.avoided, maps.Keys(f.pauses))
	}
	f.retrying = true
	return t
}

// took leaves the failing cursors to another worker, unless this one has taken one of them.
func (t *turn) took(id int64) {
	t.mu.Lock()
	_, isFailing := t.pauses[id]
	t.mu.Unlock()
	if !isFailing {
		t.end()
	}
}

func (t *turn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mayRetry {
		t.mayRetry = false
		t.retrying = false
	}
}

// note returns the pause before a cursor that has just failed is tried again.
func (f *failures) note(id int64) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.pauses == nil {
		f.pauses = map[int64]time.Duration{}
	}
	f.pauses[id] = min(max(retryAfter, 2*f.pauses[id]), longestRetry)
	return f.pauses[id]
}

func (f *failures) forget(id int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.pauses, id)
}

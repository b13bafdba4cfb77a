package steward

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/replica"
	"github.com/millrace-io/millrace/internal/wire"
)

const (
	// readerWait is how long one attempt waits for a version. The router makes more
	// attempts, for as long as its patience lasts.
	readerWait = 2 * time.Second
	maxReaders = 10_000
)

// readers answers from the view, once it has got far enough.
type readers struct {
	*lead
	// from is where the commit order stood when this term began. An earlier leader's
	// view may have shown that much, and no later answer may show less.
	from    uint64
	waiting []reader
}

type reader struct {
	*api.GetView
	reply replica.Reply
	since time.Duration
}

func (r *readers) read(req *api.GetView, reply replica.Reply) {
	switch one := (reader{req, reply, r.Runtime.Now()}); {
	case r.answer(one):
	case len(r.waiting) < maxReaders:
		r.waiting = append(r.waiting, one)
	default:
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many readers wait for its view"})
	}
}

func (r *readers) answer(one reader) bool {
	if r.view.Position() < r.from {
		return false
	}
	summary := r.view.Instance(one.InstanceKey)
	switch {
	case summary != nil && summary.JournalVersion >= one.MinVersion:
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_View{View: summary}}})
	case summary == nil && (one.MinVersion == 0 || !r.view.Behind()):
		one.reply(&wire.Reply{Response: api.Failure(api.Code_NOT_FOUND,
			"the view has no process instance with key %d: it never existed, is no longer kept, or is too new; minVersion=1 waits for a new one", one.InstanceKey)})
	default:
		return false
	}
	return true
}

func (r *readers) retry() {
	now := r.Runtime.Now()
	r.waiting = slices.DeleteFunc(r.waiting, func(one reader) bool {
		if now-one.since > readerWait {
			one.reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			return true
		}
		return r.answer(one)
	})
}

func (r *readers) end() {
	for _, one := range r.waiting {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}

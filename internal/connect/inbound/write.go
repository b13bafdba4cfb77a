package inbound

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/connector"
)

// A Write is a start or, if its route has a message, a publication.
type Write struct {
	// Route is the first by rank that has led to it.
	Route              Route
	CorrelationKey, ID string
	Variables          []byte
	// Added says that it is for versions which an earlier attempt did not know. See Widen.
	Added bool

	// starts has the definitions that it starts.
	starts []client.Definition
	// receivers has all, even where the audience needs none.
	receivers []client.Receiver
	// audience is the rest of a publication.
	audience client.PublishRequest
	// dormant has the indexes of the receivers that are for dormant versions.
	dormant []int
	// onlyRepeat has it refused unless it is stored already.
	onlyRepeat bool
}

func (w Write) isSameAs(other Write) bool {
	return w.Route.Message == other.Route.Message && w.CorrelationKey == other.CorrelationKey && w.ID == other.ID && !w.Route.Plain
}

// Repeats reports whether the cluster takes it for a repeat of another.
func (w Write) Repeats(other Write) bool {
	return w.isSameAs(other) || w.Route.Plain && other.Route.Plain && w.ID == other.ID && w.startsLike(other)
}

func (w Write) startsProcess(id string) bool {
	return slices.ContainsFunc(w.starts, func(d client.Definition) bool { return d.ProcessID == id })
}

// startsLike reports whether there is a process that both start.
func (w Write) startsLike(other Write) bool {
	return slices.ContainsFunc(w.starts, func(d client.Definition) bool { return other.startsProcess(d.ProcessID) })
}

// isOrdered reports whether its input has a place among others, as a record has and a call has not.
func (w Write) isOrdered() bool { return w.Route.Type == connector.KafkaInbound }

func (w Write) publication() client.PublishRequest {
	r := w.audience
	r.Name = w.Route.Message
	r.CorrelationKey = w.CorrelationKey
	r.RequestID = w.ID
	r.Variables = w.Variables
	for _, s := range w.starts {
		r.Starts = append(r.Starts, s.Key)
	}
	r.OnlyRepeat = w.onlyRepeat
	r.NoRenewal = w.onlyRepeat || w.isOrdered() // It would come behind the later inputs of its key.
	return r
}

// Widen puts first those of an input's writes that an earlier attempt may have made, and marks the others as Added. If one
// of the former turns out to be stored with other content, the input has taken effect, and nothing must be added.
func Widen(earlier, all []Write) (writes []Write) {
	var added []Write
	for _, w := range all {
		w.Added = !w.Route.Plain && !slices.ContainsFunc(earlier, w.isSameAs)
		if at := slices.IndexFunc(earlier, w.isSameAs); at >= 0 {
			w.audience.Processes = earlier[at].audience.Processes // A later version is owed no message of its own.
		}
		if w.Added {
			added = append(added, w)
		} else {
			writes = append(writes, w)
		}
	}
	return append(writes, added...)
}

// Size returns the bytes of its variables.
func (w Write) Size() int {
	size := len(w.Variables)
	for _, r := range w.audience.Receivers {
		size += len(r.Variables)
	}
	return size
}

// Send returns the key of the instance or the message, once the cluster has acknowledged it. A message starts the
// versions that it was planned for, since a later one may start on another. So does an ordered start, since the inputs that
// follow it may have been planned for no later one.
//
// The id stands for the input. So if the cluster knows it with other content, as after a new version or from an
// expression that reads the clock, the input has taken effect already. The key is then zero.
func (w Write) Send(ctx context.Context, c *client.Client) (key int64, err error) {
	if d := w.Route.Definition; w.Route.Plain {
		r := client.StartRequest{ProcessID: d.ProcessID, Variables: w.Variables, RequestID: w.ID, OnlyRepeat: w.onlyRepeat}
		if w.isOrdered() {
			r.Version = d.Version
		}
		var started client.Started
		started, err = c.Start(ctx, r)
		key = started.InstanceKey
	} else {
		key, err = w.publish(ctx, c)
	}
	if client.CodeOf(err) == client.CodeRequestIDReused {
		return 0, nil
	}
	return key, err
}

// publish lets nothing that is for a dormant version get an input refused.
func (w Write) publish(ctx context.Context, c *client.Client) (int64, error) {
	r := w.publication()
	key, err := c.Publish(ctx, r)
	switch late, _ := errors.AsType[*client.Error](err); {
	case client.CodeOf(err) == client.CodeAlreadyExists && 0 < late.Key && late.Key <= int64(len(r.Processes)):
		return w.publishApart(ctx, c, r.Processes[late.Key-1])
	case w.onlyRepeat:
	case w.Route.Standing == Dormant && (IsBad(err) || client.CodeOf(err) == client.CodePermissionDenied):
		return 0, nil
	case IsBad(err) && len(w.dormant) > 0:
		r.Receivers = slices.Clone(r.Receivers)
		for _, i := range w.dormant {
			r.Receivers[i].Excluded = true
			r.Receivers[i].Variables = nil
		}
		return c.Publish(ctx, r)
	}
	return key, err
}

// publishApart gives a record a message of its own for a process that the shared one cannot reach, because another
// consumer group has published that before the process's present version was deployed.
func (w Write) publishApart(ctx context.Context, c *client.Client, processID string) (int64, error) {
	own := w
	own.ID = fmt.Sprintf("apart:%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q", w.ID, processID)))
	own.starts = slices.DeleteFunc(slices.Clone(w.starts), func(d client.Definition) bool { return d.ProcessID != processID })
	own.dormant = nil
	own.audience = client.PublishRequest{TimeToLive: w.audience.TimeToLive, OnlyReceivers: true}
	own.audience.Receivers = slices.DeleteFunc(slices.Clone(w.receivers), func(r client.Receiver) bool { return r.ProcessID != processID })
	if _, err := own.Send(ctx, c); err != nil {
		return 0, err
	}
	w.audience.Processes = slices.DeleteFunc(slices.Clone(w.audience.Processes), func(id string) bool { return id == processID })
	return w.publish(ctx, c)
}

// IsBad reports whether the cluster has refused a write for what it contains.
func IsBad(err error) bool {
	code := client.CodeOf(err)
	return code == client.CodeInvalidArgument || code == client.CodeTooLarge
}

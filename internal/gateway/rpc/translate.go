package rpc

import (
	"time"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Unanswered stands for the response to a request that is waited for no longer.
var Unanswered = api.Failure(api.Code_UNKNOWN,
	"the call's time is up or this node is stopping, and a write may still take effect: repeat it with the same request id")

// Translate serves a unary method by one request to backend, in place of any handler that the method had. reply is called
// only for a response that is OK. Nothing here may wait, backend's Submit included, since the connection would wait too.
func Translate[In, Out any](s *Server, name string, backend api.Backend, request func(*In) (*api.Request, error), reply func(*In, *api.Response) *Out) {
	s.methods[name] = &method{translation: translator[In, Out]{backend, request, reply}}
}

// A translation is a translator of any types.
type translation interface {
	api.Backend
	newMessage() any
	request(in any) (*api.Request, error)
	reply(in any, resp *api.Response) any
}

type translator[In, Out any] struct {
	api.Backend
	toRequest func(*In) (*api.Request, error)
	toReply   func(*In, *api.Response) *Out
}

func (t translator[In, Out]) newMessage() any                      { return new(In) }
func (t translator[In, Out]) request(in any) (*api.Request, error) { return t.toRequest(in.(*In)) }
func (t translator[In, Out]) reply(in any, resp *api.Response) any { return t.toReply(in.(*In), resp) }

// translate decodes the call's one message, and submits its request. It takes the mutex itself.
func (c *call) translate(message []byte) {
	t := c.method.translation
	in := t.newMessage()
	var req *api.Request
	var footprint int
	err := Contain(c, func() (err error) {
		footprint, err = c.decode(message, in)
		if err == nil {
			req, err = t.request(in)
		}
		return err
	})
	if c.await(in, footprint, err) {
		if req.RequestId == "" {
			req.RequestId = c.requestID
		}
		_ = Contain(c, func() error { // The end of the connection answers the call.
			t.Submit(c, req, c.answer)
			return nil
		})
	}
}

// await reports whether a request that has been decoded may be submitted. It takes the mutex itself.
func (c *call) await(in any, footprint int, err error) bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.hold(-c.inBytes)
	c.in = nil
	c.inBytes = 0
	if err == nil && !c.take(gateway.RequestCopies*footprint) {
		err = StatusOf(gateway.NoMemory())
	}
	if err != nil {
		c.finish(err)
		return false
	}
	c.request = in
	c.awaited = true
	c.conn.awaited++
	c.conn.expireBy(c.givenUpAt)
	return true
}

// answer takes the backend's response, on any goroutine. It takes the mutex itself.
func (c *call) answer(resp *api.Response) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.accept(resp)
}

// accept hands the first response of a translated call to the writer. Rendering it here would take the time of the node's control loop.
func (c *call) accept(resp *api.Response) {
	if !c.awaited {
		return
	}
	c.awaited = false
	c.conn.awaited--
	if c.closed {
		c.request = nil
		c.finish(nil)
		return
	}
	c.response = resp
	c.hold(resp.SizeVT())
	c.conn.answered = append(c.conn.answered, c)
	if len(c.conn.answered) == 1 {
		notify(c.conn.wake)
	}
}

// render turns the response into the call's message and status. It takes the mutex itself.
func (c *call) render() {
	var message []byte
	err := StatusOf(c.response)
	if err == nil {
		err = Contain(c, func() (err error) {
			message, err = encode(c.method.translation.reply(c.request, c.response))
			return err
		})
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.request = nil
	c.response = nil
	c.hold(-c.held)
	if err == nil {
		c.send(message)
	}
	c.finish(err)
}

// expireBy makes sure that the calls are looked at by a time, unless that is zero. Most callers allow each call
// the same time, so one timer serves for many.
func (c *conn) expireBy(at time.Time) {
	if at.IsZero() || !c.expiresAt.IsZero() && !at.Before(c.expiresAt) {
		return
	}
	c.expiresAt = at
	if c.expiry == nil {
		c.expiry = time.AfterFunc(time.Until(at), c.expire)
	} else {
		c.expiry.Reset(time.Until(at))
	}
}

// expire gives up the calls whose time is over, or nearly. It visits every call, so it comes less often when there are many.
func (c *conn) expire() {
	const precision, precisionPerCall = time.Millisecond, 500 * time.Nanosecond
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expiresAt = time.Time{}
	soon := time.Now().Add(max(precision, time.Duration(len(c.calls))*precisionPerCall))
	for _, call := range c.calls {
		if !call.awaited || call.givenUpAt.IsZero() {
			continue
		}
		if call.givenUpAt.Before(soon) {
			call.interrupt(nil)
		} else {
			c.expireBy(call.givenUpAt)
		}
	}
}

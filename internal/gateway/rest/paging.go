package rest

import (
	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// paging is the memory of a call that reads several pages of a search for one reply.
//
// Its first page is charged like any reply. It reads on only while its client is there, and only once what it keeps
// and room for the next page have been admitted. So a node that is short of memory refuses some of these calls, and
// finishes the others.
type paging struct {
	// pages counts those that have been read, and largest is the size of one of them.
	pages, largest int
	// held is the charge for the latest page. admitted only grows, so that a call does not lose its room between two pages.
	held, admitted int
}

// readPage asks for a page of a search. The call keeps so many bytes of its earlier pages.
func (c *call) readPage(op *api.Search, kept int) *api.Response {
	p := &c.paging
	if p.pages > 0 {
		if refusal := c.admitPage(kept); refusal != nil {
			return refusal
		}
	}
	resp := c.submit(&api.Request{Op: &api.Request_Search{Search: op}})
	p.pages++
	p.largest = max(p.largest, resp.SizeVT())
	p.held = replyBytes(resp)
	return resp
}

func (c *call) admitPage(kept int) (refusal *api.Response) {
	p := &c.paging
	account := memory.AccountOf(c.r.Context())
	account.Drop(p.held)
	p.held = 0
	waits := make(chan bool, 1)
	api.CheckPresence(c.r.Context(), func(isThere bool) { waits <- isThere })
	if !<-waits {
		return api.Failure(api.Code_UNAVAILABLE, "the search was given up, because its connection was closed or its token has lapsed")
	}
	if more := kept + p.largest - p.admitted; more > 0 {
		if !account.Admit(more) {
			return gateway.NoMemory()
		}
		p.admitted += more
	}
	return nil
}

// endPaging charges for the reply in place of the pages that it was made of.
func (c *call) endPaging(reply *api.Response) {
	account := memory.AccountOf(c.r.Context())
	account.Release(c.paging.admitted)
	account.Hold(replyBytes(reply) - c.paging.held)
	c.paging = paging{}
}

package memory

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// freeAllowance is what an account may have admitted however full the pool is. It keeps small
	// requests flowing while other clients send large ones.
	freeAllowance = 64 << 10
	// fewCalls is what the open calls of an ordinary connection take, and oneCall what a single one does.
	fewCalls, oneCall = 512 << 10, 32 << 10
	// smallMessage is the size up to which decoding does not wait for its turn.
	smallMessage = 16 << 10
)

// A Pool bounds the memory that clients' requests and replies occupy on a node. It is safe on any
// goroutine.
//
// Limits on each message, stream and connection do not bound that memory, because they multiply.
// So each connection has an Account, and there are four rules:
//
//  1. Admitted requests may fill half of the pool. Beyond that, requests are refused.
//  2. Other bytes cannot be refused: messages that are still arriving, and replies that have been made.
//     If they fill the pool, the account that holds the most is evicted, which closes its connection.
//  3. Decoding makes a message many times larger for a moment, so large messages take turns at it.
//  4. Open calls are counted apart, up to the same limit, so that idle ones leave room for requests.
//     The second half is kept for accounts with few calls, and an account can always have one.
type Pool struct {
	limit int64
	// used is the sum of the open accounts, and admitted is the part of it that came through Admit.
	used, admitted atomic.Int64
	// calls is what open calls take, and leaving is what evicted accounts held that are not yet closed.
	calls, leaving atomic.Int64
	evictions      atomic.Int64
	decoders       chan struct{}

	mu       sync.Mutex
	accounts map[*Account]struct{}
}

// NewPool returns a pool of limit bytes, in which some large messages may be decoded at once.
func NewPool(limit, decoders int) *Pool {
	return &Pool{limit: int64(limit), decoders: make(chan struct{}, decoders), accounts: map[*Account]struct{}{}}
}

// Stats returns the bytes in use, and the number of evictions so far.
func (p *Pool) Stats() (used, evictions int64) { return p.used.Load(), p.evictions.Load() }

// Decode runs decode, after waiting for its turn if the message may be large. decode must not wait
// for a client. A nil pool never waits.
func (p *Pool) Decode(bytes int, decode func()) {
	if p != nil && bytes > smallMessage {
		p.decoders <- struct{}{}
		defer func() { <-p.decoders }()
	}
	decode()
}

// Open returns a new account, which must be closed. disconnect is called if it is evicted, and must
// not block. A nil pool returns a nil account.
func (p *Pool) Open(disconnect func()) *Account {
	if p == nil {
		return nil
	}
	a := &Account{pool: p, disconnect: disconnect}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.accounts[a] = struct{}{}
	return a
}

// evict closes the largest accounts until the rest fit.
func (p *Pool) evict() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.used.Load() > p.limit {
		var largest *Account
		var most int64
		for a := range p.accounts {
			if used := a.bytes(); used > most {
				largest = a
				most = used
			}
		}
		if largest == nil {
			return
		}
		delete(p.accounts, largest)
		largest.writeOff()
		largest.leaving = most
		p.leaving.Add(most)
		largest.disconnect()
		p.evictions.Add(1)
	}
}

// An Account is one client's part of a Pool. A nil account allows everything.
type Account struct {
	pool       *Pool
	disconnect func()
	// leaving is what it held when it was evicted. The pool's mutex guards it.
	leaving int64

	mu                    sync.Mutex
	used, admitted, calls int64
	closed                bool
}

// Admit charges the account for a request, or reports false if the request must be refused.
// Release gives the bytes back.
func (a *Account) Admit(bytes int) bool {
	if a == nil {
		return true
	}
	n := int64(bytes)
	a.mu.Lock()
	refused := a.closed || a.admitted+n > freeAllowance && a.pool.admitted.Load()+n > a.pool.limit/2
	a.mu.Unlock()
	if !refused {
		a.add(n, n)
	}
	return !refused
}

// Release gives back bytes that were admitted.
func (a *Account) Release(bytes int) { a.add(-int64(bytes), -int64(bytes)) }

// Hold charges the account for bytes that cannot be refused. Drop gives them back.
func (a *Account) Hold(bytes int) { a.add(int64(bytes), 0) }

// Drop gives back bytes that were held.
func (a *Account) Drop(bytes int) { a.add(-int64(bytes), 0) }

// OpenCall charges the account for what a call takes while it is open, or reports false if the call
// must be refused. CloseCall gives the bytes back.
func (a *Account) OpenCall(bytes int) bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	own := a.calls + int64(bytes)
	all := a.pool.calls.Load() + int64(bytes)
	fits := all <= a.pool.limit/2 || own <= fewCalls && all <= a.pool.limit || own <= oneCall
	if a.closed || !fits {
		return false
	}
	a.calls = own
	a.pool.calls.Add(int64(bytes))
	return true
}

// CloseCall gives back the bytes of an open call.
func (a *Account) CloseCall(bytes int) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.calls -= int64(bytes)
		a.pool.calls.Add(-int64(bytes))
	}
}

// WaitForRoom holds up an account that is not small, while evicted ones still have much of the memory
// that they were evicted for. Otherwise clients could fill the pool many times before the first is gone.
func (a *Account) WaitForRoom() {
	for a != nil && a.pool.leaving.Load() > a.pool.limit/2 && a.bytes() > freeAllowance {
		time.Sleep(10 * time.Millisecond)
	}
}

// Decode is Pool.Decode on the account's pool.
func (a *Account) Decode(bytes int, decode func()) {
	if a == nil {
		decode()
		return
	}
	a.pool.Decode(bytes, decode)
}

// Reset gives back all of the account's bytes, and leaves it open.
func (a *Account) Reset() {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refundAll()
}

// Close gives back all of the account's bytes. Later charges and refunds are ignored.
func (a *Account) Close() {
	if a == nil {
		return
	}
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	delete(a.pool.accounts, a)
	a.writeOff()
	a.pool.leaving.Add(-a.leaving)
	a.leaving = 0
}

func (a *Account) add(used, admitted int64) {
	if a == nil || used == 0 {
		return
	}
	overflows := false
	a.mu.Lock()
	if !a.closed {
		a.used += used
		a.admitted += admitted
		a.pool.admitted.Add(admitted)
		overflows = a.pool.used.Add(used) > a.pool.limit
	}
	a.mu.Unlock()
	if overflows {
		a.pool.evict()
	}
}

func (a *Account) bytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.used
}

func (a *Account) writeOff() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refundAll()
	a.closed = true
}

func (a *Account) refundAll() {
	a.pool.used.Add(-a.used)
	a.pool.admitted.Add(-a.admitted)
	a.pool.calls.Add(-a.calls)
	a.calls = 0
	a.used = 0
	a.admitted = 0
}

type accountKey struct{}

// WithAccount attaches to a call the account that pays for it.
func WithAccount(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// AccountOf returns the account that pays for a call, or nil.
func AccountOf(ctx context.Context) *Account {
	a, _ := ctx.Value(accountKey{}).(*Account)
	return a
}

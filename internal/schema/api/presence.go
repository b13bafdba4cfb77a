package api

import "context"

// A PresenceCheck finds out whether a connection's client is still there, without blocking. It is safe on any goroutine.
// It need not report if the contexts of that connection's requests end.
type PresenceCheck func(report func(isThere bool))

type presenceKey struct{}

// WithPresenceCheck is for servers. A request's context alone does not tell whether its caller waits, because the notice that
// it has left may be unread.
func WithPresenceCheck(ctx context.Context, check PresenceCheck) context.Context {
	return context.WithValue(ctx, presenceKey{}, check)
}

// CheckPresence reports once, on any goroutine, whether the sender of a request still waits for its answer.
func CheckPresence(ctx context.Context, report func(waits bool)) {
	check, _ := ctx.Value(presenceKey{}).(PresenceCheck)
	if check == nil {
		report(ctx.Err() == nil)
		return
	}
	stop := context.AfterFunc(ctx, func() { report(false) })
	check(func(isThere bool) {
		if stop() {
			report(isThere && ctx.Err() == nil)
		}
	})
}

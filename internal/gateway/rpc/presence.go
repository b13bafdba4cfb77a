package rpc

// presencePing asks a client for an answer that follows all that it has sent so far, such as the reset of a call.
var presencePing = [8]byte{2}

// presenceChecks are the checks that wait for the ping that is under way, and those that came after it was sent.
// Only one is under way, because clients take many for a flood.
type presenceChecks struct{ asked, next []func(isThere bool) }

// checkPresence is the connection's api.PresenceCheck. It takes the mutex itself.
func (c *conn) checkPresence(report func(isThere bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.presence.next = append(c.presence.next, report)
	if c.presence.asked == nil {
		c.askPresence()
	}
}

func (c *conn) askPresence() {
	c.presence = presenceChecks{asked: c.presence.next}
	if c.presence.asked != nil {
		c.ping(0, presencePing)
	}
}

// confirmPresence takes the answer to a presencePing.
func (c *conn) confirmPresence() {
	for _, report := range c.presence.asked {
		go report(true) // It may answer a call, which takes the mutex.
	}
	c.askPresence()
}

package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file looks for the commonest mistakes in a node's flags, and says in the log what to change.

// joinsWithin is how long a node may take to join before its --join list is suspected.
const joinsWithin = 3 * time.Second

// sharedFlags returns the flags whose values decide what a shard or the catalog does while this node leads it.
func (c *Config) sharedFlags() []string {
	return []string{
		fmt.Sprint("--dedup-window=", c.DedupWindow), fmt.Sprint("--retention=", c.Retention), fmt.Sprint("--backup-every=", c.BackupEvery),
		fmt.Sprint("--backup-keep=", c.BackupKeep),
	}
}

// advise ends once the node is a member, and has compared its flags with the others'.
func (c *Config) advise(ctx context.Context, e *engine.Engine, self *record.Member) {
	probed := map[string]bool{}
	for nap.For(ctx, joinsWithin) {
		if m := e.Catalog(); m.MemberAt(self.PeerAddress) != nil {
			c.compareFlags(m.Members, self)
			return
		}
		for _, address := range c.Join {
			if !probed[address] {
				probed[address] = c.probe(ctx, address)
			}
		}
	}
}

// compareFlags names one other node for each flag that differs.
func (c *Config) compareFlags(members []*record.Member, self *record.Member) {
	for i, flag := range self.SharedFlags {
		at := slices.IndexFunc(members, func(other *record.Member) bool {
			return other.PeerAddress != self.PeerAddress && !other.Gone && i < len(other.SharedFlags) && other.SharedFlags[i] != flag
		})
		if at >= 0 {
			c.Logger.Warn("nodes disagree on a flag, so its value depends on which one leads; give all the same, unless you are changing it node by node",
				"here", flag, "there", members[at].SharedFlags[i], "other node", members[at].PeerAddress)
		}
	}
}

// probe complains if an address on the --join list serves clients. It reports whether anything listens there.
func (c *Config) probe(ctx context.Context, address string) (listens bool) {
	conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	if protocol := clientProtocol(conn); protocol != "" {
		c.Logger.Error("an address in --join serves "+protocol+" to clients: give that node's --peer-listen port, which is 7400 by default", "address", address)
	}
	return true
}

// clientProtocol returns "" for a peer port, which does not answer, and for gRPC behind TLS.
func clientProtocol(conn net.Conn) string {
	// A server of HTTP/2 begins with a frame whose fourth byte says that it has settings.
	const settingsFrame = 4
	var answer [5]byte
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // Each of these failures shows as the lack of an answer.
	_, _ = io.WriteString(conn, "GET /healthz HTTP/1.0\r\n\r\n")
	_, _ = io.ReadFull(conn, answer[:])
	switch {
	case bytes.Equal(answer[:], []byte("HTTP/")):
		return "HTTP"
	case answer[0] == 0 && answer[3] == settingsFrame:
		return "gRPC"
	}
	return ""
}

package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file looks for the commonest mistakes in a node's flags, and says in the log what to change.

// joinsWithin is how long a node may take to join before its --join list is suspected.
const joinsWithin = 3 * time.Second

const backupFlagPrefix = "--backup-every="

// backupFlag returns the flag that decides how often the cluster takes a point while this node leads the catalog.
func (c *Config) backupFlag() string { return fmt.Sprint(backupFlagPrefix, c.BackupEvery) }

// advise ends once the node is a member, and has compared its flags with the others'.
func (c *Config) advise(ctx context.Context, e *engine.Engine, self *record.Member) {
	probed := map[string]bool{}
	for nap.For(ctx, joinsWithin) {
		if m := e.Catalog(); m.MemberAt(self.PeerAddress) != nil {
			c.compareFlags(m, self)
			return
		}
		for _, address := range c.Join {
			if !probed[address] {
				probed[address] = c.probe(ctx, address)
			}
		}
	}
}

// compareFlags names the flags that the cluster's settings overrule, and one other node with another schedule of backups.
func (c *Config) compareFlags(m *catalog.Map, self *record.Member) {
	if ignored := m.IgnoredFlags(self); len(ignored) > 0 {
		c.Logger.Warn("flags differ from the cluster's settings, and have no effect; `millrace settings set` changes those", "here", ignored, "cluster", m.Settings().Flags())
	}
	for _, other := range m.Members {
		at := slices.IndexFunc(other.SharedFlags, func(flag string) bool { return strings.HasPrefix(flag, backupFlagPrefix) && flag != c.backupFlag() })
		if at >= 0 && other.PeerAddress != self.PeerAddress && !other.Gone {
			c.Logger.Warn("nodes disagree on a flag, so its value depends on which one leads; give all the same, unless you are changing it node by node",
				"here", c.backupFlag(), "there", other.SharedFlags[at], "other node", other.PeerAddress)
			return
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

package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/serve"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/security/certs"
)

// Security holds the flags that say who may reach a node.
type Security struct {
	// Certs is the node's folder from `millrace certs`. PublicCerts, if set, has
	// another certificate to show to clients.
	Certs, PublicCerts string
	Auth               auth.Config
	Insecure           bool
	// MaxConnections is for each of the two sockets that clients use. Zero stands for as many as suit the memory.
	MaxConnections int
}

// checkExposure refuses to let other machines in without credentials, unless told to.
func (c *Config) checkExposure() error {
	if c.MaxConnections < 0 {
		return errors.New("--max-connections must be at least 1")
	}
	forClients := cmp.Or(c.PublicCerts, c.Certs) != "" && c.Auth.Guarded()
	const clientsNeed = "--certs, and --tokens or --oidc-issuer"
	for _, socket := range []struct {
		address string
		secured bool
		needs   string
	}{{c.Listen, forClients, clientsNeed}, {c.GRPCListen, forClients, clientsNeed}, {c.PeerListen, c.Certs != "", "--certs"}} {
		host, _, err := net.SplitHostPort(socket.address)
		if err != nil {
			return fmt.Errorf("%q is not HOST:PORT", socket.address)
		}
		if !socket.secured && !c.Insecure && !auth.IsLoopback(host) {
			return fmt.Errorf("%s is reachable from other machines, so it needs %s: give them, listen on 127.0.0.1, or pass --insecure on a network that you trust", socket.address, socket.needs)
		}
	}
	return nil
}

// peerTLS returns nil for links in plain text. It adds the revocations to some sources.
func (c *Config) peerTLS(ctx context.Context, sources *credentialSources) (func() *tls.Config, error) {
	if c.Certs == "" {
		return nil, nil
	}
	var err error
	sources.peers, err = certs.ForPeers(ctx, c.Certs, c.Logger)
	return sources.peers.Config, err
}

// hosts returns the names under which the node answers.
//
// Credentials and TLS each defeat DNS rebinding by themselves. With --insecure, clients come by names
// that the node cannot know, and a browser on the console looks just like one on a rebinding page.
// So those nodes check names only if they are given a list.
func (c *Config) hosts() serve.Hosts {
	if len(c.AllowedHosts) == 0 && (c.Insecure || c.Auth.Guarded() || cmp.Or(c.PublicCerts, c.Certs) != "") {
		return nil
	}
	hostname, _ := os.Hostname()
	advertised, _, err := net.SplitHostPort(c.Advertise)
	if err != nil {
		advertised = c.Advertise
	}
	return append(serve.Hosts{hostname, advertised}, c.AllowedHosts...)
}

// clientRules are what the servers enforce, and the sign-in if people can use one.
type clientRules struct {
	serve.Rules
	signIn *auth.SignIn
	credentialSources
}

// credentialSources are where a node learns that a credential is revoked. Either may be nil.
type credentialSources struct {
	guard *auth.Guard
	peers *certs.Peers
}

// unchecked returns for how long each source has not been read, by its name. Every node reports the revocations, so that the metric exists.
func (s credentialSources) unchecked() map[string]time.Duration {
	ages := map[string]time.Duration{"revocations": 0}
	if s.guard != nil {
		maps.Copy(ages, s.guard.Unchecked())
	}
	if s.peers != nil {
		ages["revocations"] = s.peers.Unchecked()
	}
	return ages
}

func (c *Config) clientRules(ctx context.Context) (rules clientRules, err error) {
	if c.Auth.ClientID != "" && c.Auth.Issuer == "" {
		return rules, errors.New("--oidc-client-id needs --oidc-issuer")
	}
	rules.Rules = serve.Rules{Timeout: serve.DefaultTimeout, Hosts: c.hosts(), Logger: c.Logger}
	if dir := cmp.Or(c.PublicCerts, c.Certs); dir != "" {
		rules.TLS, err = certs.ForClients(ctx, dir, c.Logger)
		if err != nil {
			return rules, err
		}
	}
	if c.Auth.Guarded() {
		config := c.Auth
		if c.Data != "" {
			config.SignOutsFile = filepath.Join(c.Data, "sign-outs")
		}
		guard, err := auth.NewGuard(ctx, config, c.Logger)
		if err != nil {
			return rules, err
		}
		rules.Identify = newRefusalLog(c.Logger).attach(guard.Identify)
		rules.guard = guard
		rules.signIn = guard.SignIn
		if guard.SignIn != nil {
			rules.Session = guard.SignIn.Authorization
		}
	}
	return rules, nil
}

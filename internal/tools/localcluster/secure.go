package localcluster

import (
	"net"
	"path/filepath"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/security/login"
)

const certificateLife = 365 * 24 * time.Hour

// CertsDir holds the authority of a secure cluster, and a folder for each node.
func (c *Cluster) CertsDir() string { return filepath.Join(c.Dir, "certs") }

// TokensFile lists the tokens of a secure cluster.
func (c *Cluster) TokensFile() string { return filepath.Join(c.Dir, "tokens") }

// makeCredentials sets up an authority and an admin's token.
func (c *Cluster) makeCredentials() (err error) {
	c.authority, err = certs.OpenAuthority(c.CertsDir())
	if err != nil {
		return err
	}
	c.Admin = login.Flags{CA: filepath.Join(c.CertsDir(), certs.AuthorityFile)}
	c.Admin.Token, err = auth.AddToken(c.TokensFile(), "local", api.RoleAdmin, time.Time{})
	if err != nil {
		return err
	}
	c.Login, err = c.Admin.Login()
	return err
}

// secure gives a node its certificate, if the cluster has an authority.
func (c *Cluster) secure(n *Node) error {
	n.login = c.Login
	if c.authority == nil {
		return nil
	}
	var hosts []string
	for _, address := range []string{n.HTTP, n.GRPC, n.Advertise} {
		host, _, _ := net.SplitHostPort(address)
		hosts = append(hosts, host)
	}
	dir := filepath.Join(c.CertsDir(), n.Name)
	n.Flags = append(n.Flags, "--certs", dir, "--tokens", c.TokensFile())
	return c.authority.Issue(dir, hosts, certificateLife)
}

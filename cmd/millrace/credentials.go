package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/security/certs"
)

func init() { root.AddCommand(certsCommand(), tokenCommand()) }

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs HOST[,HOST…]...",
		Short: "Make the certificates of a cluster's nodes",
		Long: `Make the certificates of a cluster's nodes, and an authority if --dir has none.

Each argument is one node: the names and IP addresses by which clients and other nodes
reach it. Its folder is named after the first. Run this again to add or renew a node.

--revoke first adds a certificate to ca.crl, which every node then needs beside its ca.crt.`,
		Example: "  millrace certs n1.example.com n2.example.com n3.example.com,10.0.0.3\n  millrace certs --revoke certs/n2.example.com/tls.crt n2.example.com",
	}
	dir := cmd.Flags().String("dir", "certs", "the authority's folder")
	life := cmd.Flags().Duration("valid-for", 365*24*time.Hour, "how long the nodes' certificates last")
	revoke := cmd.Flags().StringArray("revoke", nil, "the file of a node's certificate that is no longer to be accepted; it may be repeated")
	cmd.RunE = func(cmd *cobra.Command, nodes []string) error {
		if len(nodes)+len(*revoke) == 0 {
			return errors.New("name at least one node, or a certificate to --revoke")
		}
		authority, err := certs.OpenAuthority(*dir)
		if err != nil {
			return err
		}
		for _, file := range *revoke {
			if err := authority.Revoke(file); err != nil {
				return err
			}
		}
		if len(*revoke) > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "%s\tcopy into every node's --certs\n", filepath.Join(*dir, certs.RevocationsFile))
		}
		for _, node := range nodes {
			hosts := strings.Split(node, ",")
			if at := slices.IndexFunc(hosts, func(host string) bool { return !certs.IsHost(host) }); at >= 0 {
				return fmt.Errorf("%q is no host's name or IP address: give one without a scheme or a port", hosts[at])
			}
			folder := filepath.Join(*dir, strings.Replace(hosts[0], "*", "any", 1))
			if err := authority.Issue(folder, hosts, *life); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s\tcopy to that node, for --certs\n", folder)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s\tgive to clients, for --ca\n%s\tkeep off the nodes: whoever has it can join the cluster\n",
			filepath.Join(*dir, certs.AuthorityFile), filepath.Join(*dir, certs.AuthorityKeyFile))
		return nil
	}
	return cmd
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token NAME --role ROLE[,ROLE…]",
		Short: "Make an API token",
		Long: `Make an API token, print it, and add its hash to the file that nodes read with --tokens.

The token is kept nowhere. Give every node the file; to revoke a token, delete its line.
A node notices either within a second.

The roles read, write and admin apply to the whole cluster. The others allow less:

  monitor            metrics, counts and the state of the cluster, but no instances
  worker:JOBTYPE     take those jobs, and give their results
  clerk[:PROCESS]    see, claim and complete the user tasks of NAME, and of each group:GROUP
  read:PROCESS       see its instances
  start:PROCESS      start it
  write:PROCESS      see, start and change its instances
  publish:MESSAGE, broadcast:SIGNAL, evaluate:DECISION

A name that ends with * stands for all that begin like it.

tenant:TENANT limits all the token's roles to that tenant, and may be repeated. Without it,
admin and monitor reach every tenant, and the others the default one. tenant:* is for all.`,
		Example: `  millrace token ops --role admin
  millrace token labels --role worker:print-label,worker:book-carrier
  millrace token ada --role 'clerk:retail-*,group:returns'
  millrace token acme-ci --role admin,tenant:acme`,
		Args: cobra.ExactArgs(1),
	}
	file := cmd.Flags().String("tokens", "tokens", "the file to add it to")
	roleNames := cmd.Flags().StringArray("role", nil, "what it allows; repeat this, or put commas between the roles")
	life := cmd.Flags().Duration("valid-for", 0, "how long it lasts (default: for ever)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		roles, err := auth.ParseRoles(strings.Join(*roleNames, ","))
		if err != nil {
			return fmt.Errorf("--role: %w", err)
		}
		var until time.Time
		if *life != 0 {
			until = time.Now().Add(*life)
		}
		token, err := auth.AddToken(*file, args[0], roles, until)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	}
	return cmd
}

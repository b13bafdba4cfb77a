package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/node"
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

const maxVariablesUsage = "how large the variables of one request may be, up to 1.5MiB (default: 1MiB)"

const onlyAtFounding = "; it counts when a cluster is founded, and millrace settings set changes it later"

func init() {
	var c node.Config
	var logLevel, logFormat, freezeFile string
	cmd := &cobra.Command{
		Use:   "node --data DIR",
		Short: "Run one node",
		Long: `Run one node of a cluster.

Give every node the same --join list of a few peer addresses, and the same --expect.
The same command line starts a founder, joins a cluster, and restarts a node, even a wiped one.
Unless --peer-listen is on loopback, the founders wait until you have run millrace init once.`,
		Args: cobra.NoArgs,
		// A later build that runs this one has checked the flags, and may know more of them.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: os.Getenv(upgrade.NextBinary) != ""},
		RunE: func(cmd *cobra.Command, _ []string) error {
			// An empty variable is a common way to say "none", but an empty argument is a script's mistake.
			for name, variable := range map[string]string{"restore": "MILLRACE_RESTORE", "standby-of": "MILLRACE_STANDBY_OF"} {
				flag := cmd.Flag(name)
				if _, inEnvironment := os.LookupEnv(variable); flag.Value.String() == "" && flag.Changed && !inEnvironment {
					return fmt.Errorf("--%s is empty: name the backup, or leave the flag out to begin with no data", name)
				}
			}
			c.Settings = givenSettings(cmd.Flags())
			// Nodes on one machine take their speed from each other, so other shares would gain nothing.
			if !cmd.Flags().Changed("weigh-on-join") && !c.ReachableByOtherMachines() {
				c.WeighOnJoin = false
			}
			node.ShareCores()
			var log io.Writer = os.Stderr
			if freezeFile != "" {
				freezer := node.NewFreezer(cmd.Context(), freezeFile)
				c.FS = freezer.FS()
				log = freezer.Writer(log)
			}
			logger, flush, err := newSpooledLogger(log, logLevel, logFormat)
			if err != nil {
				return err
			}
			defer flush()
			c.Logger = logger
			bookkeeping.LogTo(logger)
			c.WarnOfSharedSnapshots()
			return node.Run(cmd.Context(), c)
		},
	}
	f := cmd.Flags()
	f.StringVar(&c.Data, "data", "", "the node's data folder")
	f.StringVar(&c.Listen, "listen", "127.0.0.1:8080", "where to serve HTTP")
	f.StringVar(&c.GRPCListen, "grpc-listen", "127.0.0.1:26500", "where to serve gRPC")
	f.StringVar(&c.PeerListen, "peer-listen", "127.0.0.1:7400", "where to listen for other nodes")
	f.StringVar(&c.Advertise, "advertise", "", "the peer address that other nodes dial, which identifies this node (default: --peer-listen, or the host's name)")
	f.StringSliceVar(&c.Join, "join", nil, "a few peer addresses, the same on every node")
	f.IntVar(&c.Expect, "expect", 1, "how many nodes must be up to bootstrap a new cluster")
	f.StringVar(&c.Machine, "machine", "", "the failure domain: nodes that name the same machine are assumed to fail together (default: the host's name)")
	f.StringVar(&c.Zone, "zone", "", "the node's zone, so that no single zone holds a quorum of a shard's replicas")
	// This saves the clients of one region a round trip. It is off because that zone's nodes then do all the leaders' work. Turn it on
	// if the zones are far apart and the clients are in one of them. See journal/2027-01-10-leader-zone.md.
	f.StringVar(&c.LeaderZone, "leader-zone", "", "the zone whose nodes lead the shards while they are fit to, the same on every node (default: all zones share the leads)")
	f.Duration(api.DedupWindow.Name, api.DedupWindow.Default, "how long request ids are remembered"+onlyAtFounding)
	f.Duration(api.Retention.Name, api.Retention.Default, "how long ended instances are kept"+onlyAtFounding)
	f.DurationVar(&c.ReplaceAfter, "replace-after", 5*time.Minute, "how long a node may be silent before its replicas are rebuilt on other nodes; 0 means never")
	f.IntVar(&c.Cores, "cores", 0, "how many cores the node is to use, which decides its share of the shards (default: all that it may run on, up to its container's limit and one for each 512MiB of --memory)")
	f.Var(&c.Memory, "memory", "the node's memory budget, such as 2GiB, apart from the page cache (default: half of its share of the machine's or container's memory, at most 2GiB a core)")
	f.Var(&c.MaxVariables, "max-variables", maxVariablesUsage)
	f.StringVar(&c.Secrets, "secrets", "", "a folder with a file for each of camunda.secrets, and a subfolder for each further tenant")
	f.StringVar(&c.Documents, "documents", "", "where the contents of documents are kept: s3://BUCKET/PREFIX, or a folder that all nodes share")
	f.Var(&c.MaxDocument, "max-document", "the largest document that may be uploaded, up to 1GiB (default 10MiB)")
	f.StringVar(&c.BackupDir, "backup-dir", "", "where this node writes its parts of backups: s3://BUCKET/PREFIX, or a folder that all nodes share")
	f.DurationVar(&c.BackupEvery, "backup-every", 0, "how often the cluster adds a point to its continuous backup, the same on every node; 0 means never")
	f.Duration(api.BackupKeep.Name, api.BackupKeep.Default, "how far back the points of --backup-every reach, or 0 for no limit"+onlyAtFounding)
	f.StringVar(&c.Restore, "restore", "", "the folder or the s3:// URL of a backup or a --backup-dir, from which a new cluster is to begin")
	f.StringVar(&c.StandbyOf, "standby-of", "", "another cluster's --backup-dir, whose points this node keeps loading until millrace promote")
	f.TimeVar(&c.RestoreAt, "restore-at", time.Time{}, []string{time.RFC3339Nano}, "with --restore or --standby-of, take the newest backup at or before this time, such as 2027-01-08T09:30:00Z (default: the latest)")
	f.Uint32Var(&c.MaxClusterVersion, "max-cluster-version", 0, "keep the cluster from switching to a cluster version above this, so that an upgrade can be undone; 0 means no limit")
	// This ends the wait of an upgrade, or the refusal of a restore, after an earlier release has changed a webhook. It is off because a repeated
	// call from before that change would act again. Turn it on once no sender has one. See journal/2027-01-10-old-repeats-run-out.md.
	f.BoolVar(&c.AcceptOldRepeats, "accept-old-repeats", false, "upgrade or restore an earlier release's data although a webhook's message, key or id has changed, so that the repeat of a call from before that acts again")
	f.StringVar(&c.Certs, "certs", "", "the node's folder from millrace certs: turns on TLS for clients and mutual TLS between nodes")
	f.StringVar(&c.PublicCerts, "public-certs", "", "a folder with another tls.crt and tls.key to show to clients")
	f.StringVar(&c.Auth.Tokens, "tokens", "", "the file from millrace token: callers then need a token")
	f.StringVar(&c.Auth.Issuer, "oidc-issuer", "", "the URL of an OIDC provider: callers then need a token, and its tokens are accepted")
	f.StringVar(&c.Auth.Audience, "oidc-audience", "", "the audience that those tokens must have")
	f.StringVar(&c.Auth.RolesClaim, "oidc-roles-claim", "roles", "the claim that lists roles such as millrace:read or millrace:worker:JOBTYPE")
	f.StringVar(&c.Auth.GroupsClaim, "oidc-groups-claim", "groups", "the claim that lists the groups whose user tasks a clerk may take")
	f.StringVar(&c.Auth.TenantsClaim, "oidc-tenants-claim", "", "the claim that lists a token's tenants; a token with none then has only the default tenant")
	f.StringVar(&c.Auth.ClientID, "oidc-client-id", "", "the console's client id at that provider: people then sign in through it")
	f.StringVar(&c.Auth.ClientSecret, "oidc-client-secret", "", "that client's secret, unless it is a public client; prefer MILLRACE_OIDC_CLIENT_SECRET")
	f.StringVar(&c.Auth.Scopes, "oidc-scopes", "openid profile email", "the scopes that a sign-in asks for, with spaces between them")
	f.StringVar(&c.Auth.ConsoleURL, "console-url", "", "where browsers open the console; the provider must allow redirects to sign-in/callback below it")
	f.IntVar(&c.MaxConnections, "max-connections", 0, "how many connections each of --listen and --grpc-listen holds at once (default 5000 for each GiB of --memory, or 2500 with TLS, up to 10000)")
	f.StringVar(&c.Tracing.Endpoint, "trace-endpoint", "", "the URL of an OpenTelemetry collector (OTLP over HTTP): turns on traces")
	f.Float64Var(&c.Tracing.Ratio, "trace-ratio", 0.001, "the share of requests to trace, where the caller's traceparent does not decide")
	f.StringVar(&logLevel, "log-level", "info", "the least severe lines to log: debug, info, warn or error")
	f.StringVar(&logFormat, "log-format", "text", "text, or json for one object a line")
	f.BoolVar(&c.Insecure, "insecure", false, "allow listening on addresses other than loopback without credentials")
	f.StringSliceVar(&c.AllowedHosts, "allowed-hosts", nil, "answer HTTP only under these host names, besides IP addresses, localhost and the node's own name (default: any name, if the node has credentials or --insecure)")
	f.StringVar(&c.Arbiter, "arbiter", "", "'also' or 'only': be the arbiter of other nodes' shards, so that they outlast a reboot beside a dead node; a shard then needs any three of its four nodes")
	f.BoolVar(&c.TrustDisks, "trust-disks", false, "declare that disks are never restored from older copies, so that a rebooted node need not hear from all the others")
	f.StringVar(&c.MarkDir, "mark-dir", "/dev/shm/millrace", "the folder for high-water marks; it must outlive the process but not a reboot, and must never be restored with --data")
	f.BoolVar(&c.TrustStateDir, "trust-state-dir", false, "declare that --state-dir is never restored or left out, so that it can vouch for the data folder and a rebooted node need not hear from all the others")
	f.StringVar(&c.StateDir, "state-dir", defaultStateDir(), "the folder in which this machine's nodes note their clusters and how far their logs have got; it is synced with each write, should outlive a reboot, and must never be restored with --data; empty means none")
	f.DurationVar(&c.MaxClockError, "max-clock-error", clock.DefaultMaxClockError, "how far the clocks can be from the true time; while the catalog is out of reach, a write waits for at most twice that")
	f.BoolVar(&c.WeighOnJoin, "weigh-on-join", true, "measure the machine's speed before a new node joins, so that a slow one gets fewer keys; on loopback the default is false")
	f.StringVar(&c.VMClock, "vmclock", "/dev/vmclock0", "the device by which a hypervisor tells that this machine has been restored with its memory; it need not exist")
	f.Int64Var(&c.LogSpare, "test-log-spare", 0, "for tests: bytes of log kept for replicas that lag")
	f.Uint8Var((*uint8)(&c.TestLanes), "test-lanes", 0, "for tests: how many lanes hold shards, whatever the cores")
	f.DurationVar(&c.KeepLogFor, "test-keep-log-for", 0, "for tests: how long the log is kept for a node that is away")
	f.StringVar(&c.TestClockFile, "test-clock-file", "", "for tests: a file with a duration to add to the clock")
	f.StringVar(&freezeFile, "test-freeze-file", "", "for tests: while this file exists, every use of the disk waits")
	// An upgrade passes the same command line to the earlier program, which has these flags.
	f.Duration("fence-after", 0, "")
	_ = f.MarkDeprecated("fence-after", "and has no effect: use --arbiter or --trust-state-dir")
	f.Duration("weigh-every", 0, "")
	_ = f.MarkDeprecated("weigh-every", "and has no effect: leads follow the machines' speeds by themselves")
	_ = f.MarkHidden("test-freeze-file")
	_ = f.MarkHidden("test-lanes")
	_ = f.MarkHidden("test-log-spare")
	_ = f.MarkHidden("test-keep-log-for")
	_ = f.MarkHidden("test-clock-file")
	root.AddCommand(cmd)
}

// givenSettings leaves out the defaults, so that a node without the flags agrees with any cluster.
func givenSettings(flags *pflag.FlagSet) *api.Settings {
	given := new(api.Settings)
	for _, s := range api.AllSettings {
		if value, err := flags.GetDuration(s.Name); err == nil && flags.Changed(s.Name) {
			s.Set(given, value)
		}
	}
	return given
}

// defaultStateDir follows the XDG Base Directory Specification. It returns "" for a user without a home.
func defaultStateDir() string {
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "millrace")
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(home, ".local", "state", "millrace")
}

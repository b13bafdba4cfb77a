package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/platform/version"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func init() {
	root.Version = fmt.Sprintf("%s (cluster version %d, %s, %s/%s)", version.Current(), record.ClusterVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	root.SetVersionTemplate("millrace {{.Version}}\n")
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Show the version of this program; `millrace status` shows those of a cluster's nodes",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "millrace", root.Version) },
	})
}

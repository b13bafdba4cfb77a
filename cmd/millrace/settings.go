package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const settingsPath = "/api/v1/settings"

func init() {
	cmd := &cobra.Command{Use: "settings", Short: "Show or change how long the cluster keeps instances, request ids and backups", Args: cobra.NoArgs}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var settings rest.Settings
		if err := r.get(ctx, &settings, settingsPath); err != nil {
			return err
		}
		return r.report(settings, func(w io.Writer) {
			for _, s := range api.AllSettings {
				if value, isSet := s.In(settings.API()); isSet {
					tableRow(w, s.Name, value)
				}
			}
		})
	})
	cmd.AddCommand(changeSettingsCommand())
	root.AddCommand(cmd)
}

// changeSettingsCommand takes arguments and not flags, which a node's MILLRACE_ variables would fill in unasked.
func changeSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME=DURATION...",
		Short: "Change retention, dedup-window or backup-keep for the whole cluster",
		Long: `Change retention, dedup-window or backup-keep for the whole cluster, and wait until every shard goes by the new values.
What a shorter value deletes cannot be brought back.`,
		Example: "  millrace settings set retention=720h backup-keep=72h",
		Args:    cobra.MinimumNArgs(1),
	}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		wanted := new(api.Settings)
		for _, arg := range args {
			if err := parseSetting(arg, wanted); err != nil {
				return fmt.Errorf("%q: %w", arg, err)
			}
		}
		body := map[string]any{"retention": wanted.Retention, "dedupWindow": wanted.DedupWindow, "backupKeep": wanted.BackupKeep}
		if err := r.send(ctx, http.MethodPatch, settingsPath, body, nil); err != nil {
			return err
		}
		return r.report(rest.SettingsOf(wanted), func(w io.Writer) { fmt.Fprintf(w, "The cluster now has %s\n", strings.Join(wanted.Flags(), " ")) })
	})
}

func parseSetting(arg string, into *api.Settings) error {
	name, text, _ := strings.Cut(arg, "=")
	for _, s := range api.AllSettings {
		if s.Name == name {
			value, err := time.ParseDuration(text)
			s.Set(into, value)
			return err
		}
	}
	return errors.New("give retention, dedup-window or backup-keep with a duration, such as retention=720h")
}

func describeSettings(w io.Writer, c rest.Cluster) {
	if flags := c.Settings.API().Flags(); len(flags) > 0 {
		fmt.Fprintf(w, "The cluster's settings are %s.\n", strings.Join(flags, " "))
	}
	for _, n := range c.Nodes {
		if len(n.IgnoredFlags) > 0 {
			fmt.Fprintf(w, "Warning: node %d was started with %s, which has no effect. `millrace settings set` changes the cluster's.\n", n.ID, strings.Join(n.IgnoredFlags, " "))
		}
	}
}

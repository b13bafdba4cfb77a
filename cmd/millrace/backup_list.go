package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

// A listedBackup is one line of `millrace backup list`.
type listedBackup struct {
	Time    string `json:"time,omitempty"`
	Until   string `json:"until,omitempty"`
	Kind    string `json:"kind"`
	Folder  string `json:"folder"`
	Trouble string `json:"trouble,omitempty"`
}

func backupListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list (FOLDER | s3://BUCKET/PREFIX)",
		Short: "List the points and the full backups in a --backup-dir",
		Long: `List the points and the full backups in a --backup-dir, oldest first. This needs no cluster.

Each has every write that was acknowledged before its TIME, and none that was sent after UNTIL.
To restore one, start new nodes with --restore FOLDER --restore-at TIME.`,
		Args: cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		place, err := backupPlace(cmd, args)
		if err != nil {
			return err
		}
		found, err := backup.List(place)
		if err != nil {
			return err
		}
		all := []listedBackup{}
		for _, b := range found {
			all = append(all, listedBackupOf(b))
		}
		printer := &remote{out: cmd.OutOrStdout(), asJSON: *asJSON}
		return printer.report(all, func(w io.Writer) { describeBackups(w, place, all) })
	}
	return cmd
}

func listedBackupOf(b backup.Listed) listedBackup {
	format := func(at int64) string {
		if at == 0 {
			return ""
		}
		return time.UnixMilli(at).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	listed := listedBackup{Time: format(b.Began), Until: format(b.Until), Kind: b.Kind(), Folder: b.Folder.String()}
	if b.Trouble != nil {
		listed.Trouble = b.Trouble.Error()
	}
	return listed
}

func describeBackups(w io.Writer, place backup.Place, all []listedBackup) {
	if len(all) == 0 {
		fmt.Fprintf(w, "%s has no backups.\n", place)
		return
	}
	tableRow(w, "TIME", "UNTIL", "KIND", "FOLDER")
	for _, b := range all {
		tableRow(w, cmp.Or(b.Time, "-"), cmp.Or(b.Until, "-"), b.Kind, b.Folder)
	}
}

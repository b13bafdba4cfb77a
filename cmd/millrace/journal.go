package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(journalCommand()) }

func journalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "journal INSTANCE",
		Short: "Print the history of an instance",
		Args:  cobra.ExactArgs(1),
	}
	from := cmd.Flags().Uint64("from", 1, "the first version to print")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		journal, err := r.journal(ctx, key, *from)
		if err != nil {
			return err
		}
		return r.report(journal, func(w io.Writer) {
			tableRow(w, "VERSION", "TIME", "EVENT", "ELEMENT", "DETAILS")
			for _, e := range journal.Events {
				details := fmt.Sprintf("%s %.120s", describeSubject(e.Subject), e.Variables)
				if e.Actor != "" {
					details = "by " + e.Actor + " " + strings.TrimSpace(details)
				}
				tableRow(w, e.Version, e.Time, e.Type, e.ElementID, strings.TrimSpace(details))
			}
		})
	})
	return cmd
}

// journal reads page after page until it has caught up with the instance.
func (r *remote) journal(ctx context.Context, key rest.Key, from uint64) (rest.Journal, error) {
	all := rest.Journal{Events: []rest.Event{}}
	for {
		var page rest.Journal
		if err := r.get(ctx, &page, "/api/v1/instances/%d/journal?from=%d", key, from); err != nil {
			return all, err
		}
		all = rest.Journal{Events: append(all.Events, page.Events...), JournalVersion: page.JournalVersion}
		if len(page.Events) == 0 {
			return all, nil
		}
		from = page.Events[len(page.Events)-1].Version + 1
		if from > page.JournalVersion {
			return all, nil
		}
	}
}

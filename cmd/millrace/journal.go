package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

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
	follow := cmd.Flags().BoolP("follow", "f", false, "go on printing new events until the instance has ended; with --json, as one document for each page")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := instanceKeyArg(args[0])
		if err != nil {
			return err
		}
		if *follow {
			return r.followJournal(ctx, key, *from)
		}
		journal, err := r.journal(ctx, key, *from)
		if err != nil {
			return err
		}
		return r.reportJournal(journal, true)
	})
	return cmd
}

func (r *remote) reportJournal(journal rest.Journal, withHeading bool) error {
	return r.report(journal, func(w io.Writer) {
		if withHeading {
			tableRow(w, "VERSION", "TIME", "EVENT", "ELEMENT", "DETAILS")
		}
		for _, e := range journal.Events {
			details := fmt.Sprintf("%s %.120s", describeSubject(e.Subject), e.Variables)
			if e.Actor != "" {
				details = "by " + e.Actor + " " + strings.TrimSpace(details)
			}
			tableRow(w, e.Version, e.Time, e.Type, e.ElementID, strings.TrimSpace(details))
		}
	})
}

// followJournal waits for less than an attempt may take.
func (r *remote) followJournal(ctx context.Context, key rest.Key, from uint64) error {
	wait := max(1, min(r.timeout/3, 5*time.Second).Milliseconds())
	query := fmt.Sprint("&wait=", wait)
	if from > 1 {
		query = "" // A wait would need the history, which the first page tells.
	}
	for next := max(1, from); ; {
		var page rest.Journal
		if err := r.get(ctx, &page, "/api/v1/instances/%d/journal?from=%d%s", key, next, query); err != nil {
			return err
		}
		query = fmt.Sprintf("&wait=%d&history=%d", wait, page.History)
		if len(page.Events) > 0 {
			if err := r.reportJournal(page, next == max(1, from)); err != nil {
				return err
			}
			next = page.Events[len(page.Events)-1].Version + 1
		}
		if page.Ended && next > page.JournalVersion {
			return nil
		}
	}
}

// journal reads page after page until it has caught up with the instance.
func (r *remote) journal(ctx context.Context, key rest.Key, from uint64) (rest.Journal, error) {
	all := rest.Journal{Events: []rest.Event{}}
	for {
		var page rest.Journal
		if err := r.get(ctx, &page, "/api/v1/instances/%d/journal?from=%d", key, from); err != nil {
			return all, err
		}
		all = rest.Journal{Events: append(all.Events, page.Events...), JournalVersion: page.JournalVersion, Ended: page.Ended}
		if len(page.Events) == 0 {
			return all, nil
		}
		from = page.Events[len(page.Events)-1].Version + 1
		if from > page.JournalVersion {
			return all, nil
		}
	}
}

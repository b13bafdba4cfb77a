package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

const promotionPath = "/api/v1/cluster/promotion"

func init() { root.AddCommand(promoteCommand()) }

func promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote [--accept-data-loss]",
		Short: "Make a standby the primary, or show what that would lose",
		Long: `Run this against any node that was started with --standby-of. Without --accept-data-loss it
changes nothing, and shows the time after which the primary's writes would be lost.

With it, the standby claims the primary's place in the backup's storage, and begins to serve from
the newest point. That cannot be undone. The former primary stops for good once it sees the claim,
or hears from the standby. If it can reach neither it goes on serving, so keep clients away from it.`,
		Args: cobra.NoArgs,
	}
	accepts := cmd.Flags().Bool("accept-data-loss", false, "promote the standby, and lose the writes after the primary's last point")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var p rest.Promotion
		var err error
		if *accepts {
			p, err = awaitPromotion(ctx, r)
		} else {
			err = r.get(ctx, &p, promotionPath)
		}
		if err != nil {
			return err
		}
		if p.Refusal != "" {
			return errors.New("cannot promote: " + p.Refusal)
		}
		return r.report(p, func(w io.Writer) { describePromotion(w, p) })
	})
	return cmd
}

func awaitPromotion(ctx context.Context, r *remote) (rest.Promotion, error) {
	for deadline := time.Now().Add(r.timeout); ; time.Sleep(repeatOrderEvery) {
		var p rest.Promotion
		switch err := r.post(ctx, promotionPath, map[string]any{"acceptDataLoss": true}, &p); {
		case err != nil || p.Serves || p.Refusal != "":
			return p, err
		case time.Now().Before(deadline):
		case p.Cluster != "":
			return p, fmt.Errorf("the standby is now cluster %s, but does not serve after %s: %s. Run this again to wait for it", p.Cluster, r.timeout, p.Trouble)
		default:
			return p, fmt.Errorf("the promotion has not ended after %s, and may still do so: %s. Run this again to go on", r.timeout, cmp.Or(p.Trouble, "it is loading the newest point"))
		}
	}
}

func describePromotion(w io.Writer, p rest.Promotion) {
	switch {
	case p.Point == nil:
		fmt.Fprintln(w, "This node of the standby has not loaded a point yet.")
	case p.Cluster != "":
		fmt.Fprintf(w, "The standby is now cluster %s. The writes of cluster %s after %s may be lost: have clients repeat them.\n", p.Cluster, p.Point.Primary, p.Point.Time)
	default:
		lag := (time.Duration(p.Point.Lag) * time.Millisecond).Round(100 * time.Millisecond)
		fmt.Fprintf(w, "This node of the standby has the writes of cluster %s up to %s, which is %s ago.\n", p.Point.Primary, p.Point.Time, lag)
		fmt.Fprintln(w, "Later ones may be lost if you promote it with --accept-data-loss. Nothing was changed.")
		fmt.Fprintln(w, "A promotion stops that cluster for good, even if the standby follows a copy of its backup.")
	}
	if p.Trouble != "" {
		fmt.Fprintf(w, "Warning: %s\n", p.Trouble)
	}
}

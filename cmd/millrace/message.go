package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(messageCommand()) }

func messageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "message NAME",
		Short: "Publish a message by correlation key, or send it to one instance",
		Example: `  millrace message customs-cleared --key C-1
  millrace message customs-cleared --instance 4503599627370504`,
		Args: cobra.ExactArgs(1),
	}
	variables := variablesFlag(cmd)
	correlationKey := cmd.Flags().String("key", "", "the correlation key")
	timeToLive := cmd.Flags().Duration("ttl", time.Hour, "how long to keep the message if nobody waits for it")
	instance := cmd.Flags().String("instance", "", "the key of the instance to send it to")
	cmd.MarkFlagsMutuallyExclusive("instance", "key")
	cmd.MarkFlagsMutuallyExclusive("instance", "ttl")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		message := map[string]any{"name": args[0], "variables": variables}
		if cmd.Flags().Changed("instance") {
			return r.sendToInstance(ctx, *instance, message)
		}
		message["correlationKey"] = *correlationKey
		message["timeToLive"] = timeToLive.Milliseconds()
		var reply rest.Published
		if err := r.post(ctx, "/v2/messages/publication", message, &reply); err != nil {
			return err
		}
		return r.report(reply, func(w io.Writer) { fmt.Fprintf(w, "Published %s as message %d\n", args[0], reply.MessageKey) })
	})
}

func (r *remote) sendToInstance(ctx context.Context, instance string, message map[string]any) error {
	key, err := instanceKeyArg(instance)
	if err != nil {
		return err
	}
	if err := r.post(ctx, fmt.Sprintf("/api/v1/instances/%d/messages", key), message, nil); err != nil {
		return err
	}
	return r.report(map[string]any{"processInstanceKey": key}, func(w io.Writer) {
		fmt.Fprintf(w, "Sent %s to instance %d\n", message["name"], key)
	})
}

package main

import (
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestAnUnknownSubcommandFails(t *testing.T) {
	root.SetOut(io.Discard)
	run := func(args ...string) error { return execute(t.Context(), args) }
	var try func(cmd *cobra.Command, path ...string)
	try = func(cmd *cobra.Command, path ...string) {
		if cmd.HasSubCommands() {
			require.Error(t, run(append(path, "stop", "5")...), cmd.CommandPath())
			require.Error(t, run(append(path, "")...), cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			try(sub, append(path, sub.Name())...)
		}
	}
	require.NoError(t, run("batch"), "a command alone prints its help")
	try(root)
}

func TestQueuesThatLackAShardFail(t *testing.T) {
	_, server := serveScript(t)
	out, err := runRemote(t, server.URL, "queues --json")
	require.NotEmpty(t, out)
	require.ErrorContains(t, err, "shards [2]")
}

package main

import (
	"context"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAnUnknownSubcommandFails(t *testing.T) {
	root.SetOut(io.Discard)
	run := func(args ...string) error { return execute(t.Context(), args) }
	var try func(cmd *cobra.Command, path ...string)
	try = func(cmd *cobra.Command, path ...string) {
		if cmd.HasSubCommands() {
			require.Error(t, run(append(path, "stop", "5")...), cmd.CommandPath())
			require.Error(t, run(append(path, "")...), cmd.CommandPath())
			require.NoError(t, run(slices.Concat([]string{"help"}, path)...), cmd.CommandPath())
			require.Error(t, run(slices.Concat([]string{"help"}, path, []string{"stop"})...), cmd.CommandPath())
			require.NoError(t, run(append(path, "--help")...), cmd.CommandPath())
			require.Error(t, run(append(path, "stop", "--help")...), cmd.CommandPath())
			require.NoError(t, cmd.Flags().Set("help", "false")) // The next run would inherit it.
		}
		for _, sub := range cmd.Commands() {
			try(sub, append(path, sub.Name())...)
		}
	}
	require.NoError(t, run("batch"), "a command alone prints its help")
	try(root)
}

func TestExportAlonePrintsItsHelp(t *testing.T) {
	t.Setenv("MILLRACE_TIMEOUT", "1s")
	run := func(args ...string) (string, error) {
		var out strings.Builder
		cmd := exportKafkaCommand()
		cmd.PersistentPreRunE = root.PersistentPreRunE
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		cmd.SetArgs(append([]string{}, args...))
		err := cmd.ExecuteContext(t.Context())
		return out.String(), err
	}
	help, err := run()
	require.NoError(t, err)
	require.Contains(t, help, "Usage:")
	_, err = run("--topic", "a")
	require.ErrorContains(t, err, "give --kafka")
}

func TestHelpSucceedsForACommandThatExists(t *testing.T) {
	root.SetOut(io.Discard)
	for _, line := range []string{"--help start", "batch --help cancel", "variables 4503599627370504 --help"} {
		args := strings.Fields(line)
		require.NoError(t, execute(t.Context(), args), line)
		cmd, _, err := root.Find(args)
		require.NoError(t, err)
		require.NoError(t, cmd.Flags().Set("help", "false")) // The next run would inherit it.
	}
}

func TestQueuesThatLackAShardFail(t *testing.T) {
	_, server := serveScript(t)
	out, err := runRemote(t, server.URL, "queues --json")
	require.NotEmpty(t, out)
	require.ErrorContains(t, err, "shards [2]")
}

// An alteredEngine gives the sample answers, after it has changed them.
type alteredEngine func(*api.Request, *api.Response)

func (alter alteredEngine) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	resp := gatewaytest.Sample(req)
	alter(req, resp)
	done(resp)
}

func runAgainst(t *testing.T, engine alteredEngine, line string) (string, error) {
	server := httptest.NewServer(rest.New(engine))
	defer server.Close()
	return runRemote(t, server.URL, line)
}

func TestEveryAnswerThatLacksAShardFails(t *testing.T) {
	// The samples of searches and counts lack that shard already.
	lacking := func(_ *api.Request, resp *api.Response) {
		if batches := resp.GetBatches(); batches != nil {
			batches.Coverage = &api.Coverage{MissingShards: []uint64{2}}
		}
	}
	for _, line := range []string{"batch list", "batch show 8", "batch create cancel --process shipment", "instances", "incidents", "tasks", "variables 5", "queues"} {
		for _, format := range []string{"", " --json"} {
			out, err := runAgainst(t, lacking, line+format)
			require.NotEmpty(t, out, line+format)
			require.ErrorContains(t, err, "shards [2]", line+format)
		}
	}

	_, err := runAgainst(t, func(req *api.Request, resp *api.Response) {
		lacking(req, resp)
		resp.GetBatches().Batches = nil
	}, "batch list")
	require.ErrorContains(t, err, "shards [2]", "an empty list may be partial too")

	_, err = runAgainst(t, func(_ *api.Request, resp *api.Response) {
		if counts := resp.GetCounts(); counts != nil {
			counts.Coverage = nil
		}
	}, "incidents")
	require.ErrorContains(t, err, "shards [2]", "the shard was lost between the count and the search for the oldest")
}

func TestTheFlowsOfAJournalThatIsTooLongAreRefused(t *testing.T) {
	_, err := runAgainst(t, func(_ *api.Request, resp *api.Response) {
		if found := resp.GetFound(); found != nil {
			found.Items = nil
			found.PartialInstances = []uint64{5}
		}
	}, "flows 5")
	require.ErrorContains(t, err, "journal is too long")
}

func TestTheListOfIndexesGoesOnAfterItsFirstPage(t *testing.T) {
	out, err := runAgainst(t, func(req *api.Request, resp *api.Response) {
		if found := resp.GetFound(); req.GetSearch().From == nil {
			found.Next = found.Items[0].Place
		}
	}, "list shipment")
	require.NoError(t, err)
	require.Regexp(t, `^VERSION.*\n2.*\n2.*\n$`, out)
}

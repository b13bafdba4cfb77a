package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/tools/replay"
)

func init() { root.AddCommand(replayCommand()) }

// replayFlags holds the flags of `millrace replay`. The shares go from 0 to 1.
type replayFlags struct {
	filter                     instanceFilter
	candidate                  string
	since                      time.Duration
	stubs                      []string
	maxDifferent, maxUndecided float64
	config                     replay.Config
}

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay --candidate DIR",
		Short: "Show what new models and decisions would have done to recorded instances",
		Long: "Gives each instance's recorded inputs to the files in a folder, and reports which instances would have gone differently.\n" +
			"It only reads from the cluster. The exit status is 1 if too many differ or are undecided.",
		Example: "  millrace replay --candidate models --since 7d --stub 'weigh={\"kg\": 2}' --max-different 1%",
		Args:    cobra.NoArgs,
	}
	f := &replayFlags{config: replay.Config{Sample: 1}}
	f.filter.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.candidate, "candidate", "", "the `folder` with the BPMN and DMN files to try")
	flags.Func("since", "only instances that started within this `duration`, such as 12h or 7d", f.setSince)
	flags.StringArrayVar(&f.stubs, "stub", nil, "`ELEMENT=JSON`: the result of a task that has no recorded one, or null if its result, message or signal never comes")
	flags.Func("sample", "replay only this `percentage` of the instances (default 100%)", percentage(&f.config.Sample))
	flags.Func("max-different", "the `percentage` that may differ (default 0%)", percentage(&f.maxDifferent))
	flags.Func("max-undecided", "the `percentage` that may be undecided (default 0%)", percentage(&f.maxUndecided))
	flags.IntVar(&f.config.Examples, "examples", 3, "how many instances to name in each group, or 0 for all")
	flags.IntVar(&f.config.Parallel, "parallel", 16, "how many instances to read at once")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		report, err := f.run(ctx, r, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return cmp.Or(r.report(report, func(w io.Writer) { describeReplay(w, report) }), f.gate(report))
	})
	return cmd
}

// percentage requires the sign, since 0.1 could mean a tenth or a thousandth.
func percentage(share *float64) func(string) error {
	return func(text string) error {
		number, hasSign := strings.CutSuffix(text, "%")
		percent, err := strconv.ParseFloat(number, 64)
		if err != nil || !hasSign || math.IsNaN(percent) || percent < 0 || percent > 100 {
			return errors.New("give a percentage from 0% to 100%, with its sign")
		}
		*share = percent / 100
		return nil
	}
}

func (f *replayFlags) setSince(text string) (err error) {
	f.since, err = time.ParseDuration(text)
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		f.since = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || f.since <= 0 {
		return errors.New("give a positive duration, such as 12h or 7d")
	}
	return nil
}

func (f *replayFlags) run(ctx context.Context, r *remote, progress io.Writer) (_ *replay.Report, err error) {
	c := f.config
	if c.Parallel < 1 || c.Parallel > 1024 || c.Examples < 0 {
		return nil, errors.New("--parallel must be from 1 to 1024, and --examples must not be negative")
	}
	c.Candidate, err = readCandidate(f.candidate)
	if err != nil {
		return nil, err
	}
	c.Stubs = map[string][]byte{}
	for _, pair := range f.stubs {
		element, result, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("--stub is %q: give ELEMENT=JSON", pair)
		}
		c.Stubs[element] = []byte(result)
	}
	filter, err := f.filter.members()
	if err != nil {
		return nil, err
	}
	c.Now = time.Now()
	if f.since != 0 {
		filter["startDate"] = map[string]any{"$gte": c.Now.Add(-f.since)}
	}
	shownAt := c.Now
	c.Progress = func(replayed int) {
		if time.Since(shownAt) >= 2*time.Second {
			shownAt = time.Now()
			fmt.Fprintf(progress, "Replayed %d instances in %s\n", replayed, time.Since(c.Now).Round(time.Second))
		}
	}
	r.web.Transport = r.login.Transport(&http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: c.Parallel + 1, DisableCompression: true})
	call := func(ctx context.Context, method, path string, body []byte) (answer []byte, err error) {
		err = r.do(ctx, remoteCall{method, path, "application/json", body}, &answer)
		return answer, err
	}
	return replay.Run(ctx, &replay.Cluster{Call: call, Filter: filter}, c)
}

func readCandidate(folder string) (*replay.Candidate, error) {
	if folder == "" {
		return nil, errors.New("give --candidate, a folder with BPMN and DMN files")
	}
	var files []string
	err := fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && slices.Contains([]string{".bpmn", ".dmn"}, strings.ToLower(filepath.Ext(path))) {
			files = append(files, filepath.Join(folder, path))
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("--candidate %s: %w", folder, err)
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("--candidate %s has no .bpmn or .dmn file", folder)
	}
	resources, err := readResources(files)
	if err != nil {
		return nil, err
	}
	return replay.ParseCandidate(resources)
}

// gate also fails if nothing was replayed, which shows nothing about a release.
func (f *replayFlags) gate(report *replay.Report) error {
	const rounding = 1e-9
	switch all := float64(report.Replayed); {
	case all == 0:
		return errors.New("no instance was replayed: widen the filter or the sample")
	case float64(report.Different) > f.maxDifferent*all+rounding:
		return fmt.Errorf("%d of %d instances differ, which is more than --max-different allows", report.Different, report.Replayed)
	case float64(report.Undecided) > f.maxUndecided*all+rounding:
		return fmt.Errorf("%d of %d instances are undecided, which is more than --max-undecided allows", report.Undecided, report.Replayed)
	}
	return nil
}

func describeReplay(w io.Writer, report *replay.Report) {
	fmt.Fprintf(w, "Replayed %d instances: %d the same, %d different, %d undecided\n", report.Replayed, report.Same, report.Different, report.Undecided)
	if len(report.Groups) > 0 {
		tableRow(w, "VERDICT", "COUNT", "PROCESS", "ELEMENT", "REASON", "EXAMPLES")
	}
	for _, g := range report.Groups {
		var examples []string
		for _, e := range g.Examples {
			examples = append(examples, cmp.Or(e.BusinessID, fmt.Sprint(e.Key)))
		}
		tableRow(w, g.Verdict, g.Count, g.Process, g.Element, g.Reason, strings.Join(examples, " "))
	}
}

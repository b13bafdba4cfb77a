package main

import (
	"bytes"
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
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/node"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/tools/replay"
)

func init() { root.AddCommand(replayCommand()) }

// replayFlags holds the flags of `millrace replay`. The shares go from 0 to 1.
type replayFlags struct {
	filter                     instanceFilter
	candidate, backup, html    string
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
			"It only reads, from a cluster or a backup. The exit status is 1 if too many differ or are undecided.",
		Example: "  millrace replay --candidate models --since 7d --stub 'weigh={\"kg\": 2}' --max-different 1%",
		Args:    cobra.NoArgs,
	}
	f := &replayFlags{config: replay.Config{Sample: 1}}
	f.filter.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.candidate, "candidate", "", "the `folder` with the BPMN and DMN files to try")
	flags.StringVar(&f.backup, "backup", "", "read the latest backup in this `place`, a folder or s3://BUCKET/PREFIX, and not a cluster")
	flags.StringVar(&f.html, "html", "", "also write the report to this `file`, with the findings drawn on the diagrams")
	flags.Func("since", "only instances that started within this `duration`, such as 12h or 7d", f.setSince)
	flags.StringArrayVar(&f.stubs, "stub", nil, "`ELEMENT=JSON`: the result of a task that has no recorded one, or null if its result, message or signal never comes")
	flags.Func("sample", "replay only this `percentage` of the instances (default 100%)", percentage(&f.config.Sample))
	flags.Func("max-different", "the `percentage` that may differ (default 0%)", percentage(&f.maxDifferent))
	flags.Func("max-undecided", "the `percentage` that may be undecided (default 0%)", percentage(&f.maxUndecided))
	flags.IntVar(&f.config.Examples, "examples", 3, "how many instances to name in each group, or 0 for all")
	flags.IntVar(&f.config.Parallel, "parallel", 64, "how many instances to read at once")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		report, err := f.run(ctx, r, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return cmp.Or(r.report(report, func(w io.Writer) { describeReplay(w, report) }), f.writeHTML(report), f.gate(report))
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
	began := time.Now()
	shownAt := began
	c.Progress = func(replayed int) {
		if time.Since(shownAt) >= 2*time.Second {
			shownAt = time.Now()
			fmt.Fprintf(progress, "Replayed %d instances in %s\n", replayed, time.Since(began).Round(time.Second))
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // Little stays in memory, so collections would be very frequent.
	if f.backup != "" {
		return f.runOnBackup(ctx, c, filter, r.tenant)
	}
	c.Now = began
	f.setDates(filter, c.Now)
	r.web.Transport = r.login.Transport(&http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: c.Parallel + 1, DisableCompression: true})
	call := func(ctx context.Context, method, path string, body []byte) (answer []byte, err error) {
		err = r.do(ctx, remoteCall{method, path, "application/json", body}, &answer)
		return answer, err
	}
	return replay.Run(ctx, &replay.Cluster{Call: call, Filter: filter}, c)
}

// setDates measures all of the filter's ages from one present.
func (f *replayFlags) setDates(filter map[string]any, now time.Time) {
	f.filter.setLatestEnd(filter, now)
	if f.since != 0 {
		filter["startDate"] = map[string]any{"$gte": now.Add(-f.since)}
	}
}

// runOnBackup takes the backup's time for the present.
func (f *replayFlags) runOnBackup(ctx context.Context, c replay.Config, filter map[string]any, tenant string) (*replay.Report, error) {
	place, err := node.BackupPlace(f.backup)
	if err != nil {
		return nil, err
	}
	b, err := backup.Choose(place, time.Time{})
	if err != nil {
		return nil, err
	}
	if b.Ambiguity != nil {
		return nil, b.Ambiguity
	}
	c.Now = time.UnixMilli(b.Began)
	f.setDates(filter, c.Now)
	if tenant != "" {
		filter["tenantId"] = tenant
	}
	conditions, err := replay.Conditions(ctx, filter)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "millrace-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	source, err := replay.OpenBackup(ctx, b, scratch, conditions)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return replay.Run(ctx, source, c)
}

func (f *replayFlags) writeHTML(report *replay.Report) error {
	if f.html == "" {
		return nil
	}
	var page bytes.Buffer
	if err := report.WriteHTML(&page); err != nil {
		return err
	}
	return os.WriteFile(f.html, page.Bytes(), 0o666)
}

func readCandidate(folder string) (*replay.Candidate, error) {
	if folder == "" {
		return nil, errors.New("give --candidate, a folder with BPMN and DMN files")
	}
	if info, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
		return nil, fmt.Errorf("--candidate %s is not a folder: give one with BPMN and DMN files", folder)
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

// gate also fails if the candidate never ran, which shows nothing about a release.
func (f *replayFlags) gate(report *replay.Report) error {
	const rounding = 1e-9
	switch all := float64(report.Replayed); {
	case all == 0:
		return errors.New("no instance was replayed: widen the filter or the sample")
	case report.Unaffected == report.Replayed:
		return errors.New("no instance ran any of the candidate's processes or decisions: check their ids and bindings")
	case float64(report.Different) > f.maxDifferent*all+rounding:
		return fmt.Errorf("%d of %d instances differ, which is more than --max-different allows", report.Different, report.Replayed)
	case float64(report.Undecided) > f.maxUndecided*all+rounding:
		return fmt.Errorf("%d of %d instances are undecided, which is more than --max-undecided allows", report.Undecided, report.Replayed)
	}
	return nil
}

func describeReplay(w io.Writer, report *replay.Report) {
	fmt.Fprintf(w, "Replayed %d instances: %d the same, %d different, %d undecided\n", report.Replayed, report.Same, report.Different, report.Undecided)
	if report.Unaffected > 0 {
		fmt.Fprintf(w, "Of the same, %d ran none of the candidate's files\n", report.Unaffected)
	}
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

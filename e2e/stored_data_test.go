package e2e

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// Each fixture in testdata/stored is an archive of what an earlier build wrote, with a storedRecord of what that build
// had told its clients. stored_data_writer_test.go made them, and none may ever be made again.

type storedRecord struct {
	// WrittenAt is when the data was taken. The nodes that open it have their clocks set to soon after.
	WrittenAt time.Time
	Writes    []storedWrite
	Instances map[rest.Key]*storedInstance
	// Cursors are those of the change feed, which had given so many events of each instance.
	Cursors []string
	Fed     map[rest.Key]uint64
}

type storedWrite struct{ Method, Path, Body, ID, Answer string }

type storedInstance struct {
	// Journal is from before the data was taken. Outcome is how the build that wrote it ended the instance afterwards.
	Journal []rest.Event
	Outcome string
}

// storedTimer is the duration of the timers that fall due between the writing of a fixture and its opening.
const storedTimer = 10 * time.Minute

func unpack(t *testing.T, name string) (dir string, stored storedRecord) {
	archive, err := zip.OpenReader("testdata/stored/" + name + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, archive))
	text, err := os.ReadFile(filepath.Join(dir, "record.json"))
	require.NoError(t, err)
	return dir, decode[storedRecord](t, string(text))
}

func setClock(t *testing.T, file string, to time.Time) {
	require.NoError(t, os.WriteFile(file, []byte(time.Until(to).String()), 0o600))
}

func (s *storedRecord) clockFlags(t *testing.T) []string {
	file := filepath.Join(t.TempDir(), "clock")
	setClock(t, file, s.WrittenAt.Add(storedTimer))
	return []string{"--test-clock-file", file}
}

// useStoredAddress gives a node the peer address by which the stored folders know it. See holdStoredAddresses.
func useStoredAddress(n *localcluster.Node) {
	n.Peer = fmt.Sprint("127.0.0.1:", 7411+n.Index)
	n.Advertise = n.Peer
}

// holdStoredAddresses waits until no other test on this machine uses those addresses.
func holdStoredAddresses(t *testing.T) {
	await(t, "the fixtures' ports are free", func() bool {
		lock, err := net.Listen("tcp", "127.0.0.1:7410")
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err == nil
	})
}

func TestStoredFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	earlierBuilds(t)
	for name, nodes := range map[string]int{"7db3989f-killed": 3, "7db3989f-stopped": 1, "a46fcb10-killed": 3, "a46fcb10-stopped": 1, "41c8fb7b-killed": 3, "41c8fb7b-stopped": 1, "55b86ba7-killed": 3, "55b86ba7-stopped": 1} {
		t.Run(name, func(t *testing.T) {
			holdStoredAddresses(t)
			dir, stored := unpack(t, name)
			c := launch(t, localcluster.Config{Nodes: nodes, Flags: append(stored.clockFlags(t), "--cores", "1"), Prepare: func(n *localcluster.Node) error {
				useStoredAddress(n)
				n.DataDir = filepath.Join(dir, n.Name)
				return nil
			}})
			c.awaitVersion(record.ClusterVersion, c.Nodes...)
			stored.check(c)
			d := c.endpoint(0)
			d.followFeed(stored.Cursors, stored.Fed)
			for _, key := range d.census() {
				require.Equal(t, d.instance(key).JournalVersion, stored.Fed[key], "the feed of instance %d", key)
			}
		})
	}
}

func TestStoredBackupsOfEveryEarlierBuildRestoreWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"7db3989f-point", "7db3989f-backup", "a46fcb10-point", "a46fcb10-backup", "41c8fb7b-point", "41c8fb7b-backup", "55b86ba7-backup", "5c48dae-backup", "d6824da-backup"} {
		t.Run(name, func(t *testing.T) {
			dir, stored := unpack(t, name)
			backup := filepath.Join(dir, "backup")
			c := launch(t, localcluster.Config{Nodes: 3, Flags: append(stored.clockFlags(t), "--cores", "1", "--restore", backup)})
			require.Contains(t, c.endpoint(0).run("backup", "verify", backup), "is whole")
			stored.check(c)
		})
	}
}

func TestAStoredFolderOfADevelopmentBuildIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	dir, _ := unpack(t, "5c48dae-stopped")
	c := launch(t, localcluster.Config{Nodes: 1})
	n := c.Nodes[0]
	n.Kill()
	n.DataDir = filepath.Join(dir, n.Name)
	before := contentsOf(t, n.DataDir)
	require.Contains(t, c.refusesToRun(n), "take a backup")
	require.Equal(t, before, contentsOf(t, n.DataDir))
}

// check requires that all which the earlier build had said still holds, and that every instance ends as it did there.
func (s *storedRecord) check(c *cluster) {
	t := c.t
	d := c.endpoint(0)
	for i, w := range s.Writes {
		repeated := c.endpoint(i).must(request{w.Method, w.Path, w.Body, "application/json", w.ID}).body
		if w.Answer != "" {
			require.Subset(t, decode[object](t, repeated), decode[object](t, w.Answer), "%s %s", w.Path, w.Body)
		}
	}
	d.finishAll()
	for key, was := range s.Instances {
		journal := d.journal(key)
		require.GreaterOrEqual(t, len(journal), len(was.Journal))
		require.Equal(t, was.Journal, journal[:len(was.Journal)])
		require.JSONEq(t, was.Outcome, d.outcome(key), "%+v", journal)
	}
	d.requireBurstWhole()
	d.requireEndsCounted()
	for _, start := range eventStarts {
		before := len(d.census())
		d.must(start())
		await(t, "a start event has started an instance", func() bool { return len(d.census()) == before+1 })
	}
	c.digests()
}

func (d endpoint) outcome(key rest.Key) string {
	i := d.instance(key)
	text, _ := json.Marshal(object{"state": i.State, "variables": i.Variables})
	return string(text)
}

// followFeed reads the change feed to its end, and requires that each instance's events go on from where fed says.
func (d endpoint) followFeed(cursors []string, fed map[rest.Key]uint64) []string {
	for i := 0; i < len(cursors); {
		page := read[struct {
			Events []struct {
				ProcessInstanceKey rest.Key
				Version            uint64
			}
			Cursor, Rest string
			CaughtUp     bool
		}](d, "%s", strings.TrimSuffix("/api/v1/feed?cursor="+url.QueryEscape(cursors[i]), "?cursor="))
		for _, e := range page.Events {
			fed[e.ProcessInstanceKey]++
			require.Equal(d.t, fed[e.ProcessInstanceKey], e.Version)
		}
		cursors[i] = page.Cursor
		if page.Rest != "" {
			cursors = append(cursors, page.Rest)
		}
		if page.CaughtUp {
			i++
		}
	}
	return cursors
}

// finishAll gives every instance what it waits for, until all have ended. It leaves timers to the clock, and does nothing for
// the elements whose ids begin with "unasked".
func (d endpoint) finishAll() {
	ended := map[rest.Key]bool{}
	var left []rest.Instance
	defer func() {
		if d.t.Failed() {
			d.t.Logf("these have not ended: %.4000s", fmt.Sprintf("%+v", left))
		}
	}()
	await(d.t, "every instance has ended", func() bool {
		left = nil
		for _, key := range slices.DeleteFunc(d.census(), func(key rest.Key) bool { return ended[key] }) {
			i := d.instance(key)
			ended[key] = i.State == "COMPLETED" || i.State == "TERMINATED"
			if !ended[key] {
				i.Variables = nil
				left = append(left, i)
				d.satisfy(key, i)
			}
		}
		return len(left) == 0 && len(d.census()) == len(ended)
	})
}

func (d endpoint) satisfy(key rest.Key, i rest.Instance) {
	if i.State == "SUSPENDED" {
		// A batch operation that is still running may resume it first.
		if reply := d.send(post(nil, "/v2/process-instances/%d/resumption", key)); reply.status >= 300 {
			require.Equal(d.t, 409, reply.status, "%s", reply.body)
			require.Greater(d.t, d.instance(key).JournalVersion, i.JournalVersion, "%s", reply.body)
		}
		return
	}
	for _, w := range i.Waits {
		result := object{"variables": object{w.ElementID: true}}
		switch {
		case strings.HasPrefix(w.ElementID, "unasked"):
		case w.Kind == "JOB":
			d.send(post(result, "/v2/jobs/%d/completion", w.Key))
		case w.Kind == "USER_TASK":
			d.send(post(result, "/v2/user-tasks/%d/completion", w.Key))
		case w.Kind == "MESSAGE":
			d.must(publication(w.Name, w.CorrelationKey, object{w.ElementID: true}))
		case w.Kind == "SIGNAL":
			d.must(post(object{"signalName": w.Name}, "/v2/signals/broadcast"))
		case w.Kind == "CONDITION" || w.Kind == "INCIDENT":
			d.must(write("PUT", object{"variables": object{"mended": true}}, "/v2/element-instances/%d/variables", key))
			if w.Kind == "INCIDENT" {
				d.must(post(nil, "/v2/incidents/%d/resolution", w.Key))
			}
		}
	}
}

func publication(name, correlationKey string, variables object) request {
	return post(object{"name": name, "correlationKey": correlationKey, "timeToLive": 3_600_000, "variables": variables}, "/v2/messages/publication")
}

// requireBurstWhole checks the instances that were being started while the data was taken. The record cannot say how far each had got.
func (d endpoint) requireBurstWhole() {
	counts := map[string]int{}
	taken := map[string]bool{}
	for _, key := range d.census() {
		i := d.instance(key)
		counts[i.ProcessDefinitionID]++
		if i.ProcessDefinitionID == "burst" {
			require.Equal(d.t, "COMPLETED", i.State)
		}
		for _, e := range d.journal(key) {
			if e.Type == "MESSAGE_RECEIVED" {
				require.False(d.t, taken[e.RequestID], "message %s was taken twice", e.RequestID)
				taken[e.RequestID] = true
			}
		}
	}
	require.Positive(d.t, counts["burst"])
	require.Equal(d.t, counts["burst"], counts["burst-child"])
}

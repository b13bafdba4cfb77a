package check

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// deployments returns the acknowledged deployments of each process, oldest first.
func (h *history) deployments() map[string][]*request {
	byProcess := map[string][]*request{}
	for _, r := range h.requestsOf(record.Deploy) {
		if r.ack != nil {
			byProcess[r.Process] = append(byProcess[r.Process], r)
		}
	}
	return byProcess
}

// startsGetTheLatestVersion excuses a start if any of its calls went through an
// unreached node, since that call may be the one that took effect.
func startsGetTheLatestVersion(h *history, t *tally) {
	deployments := h.deployments()
	layout := h.Layouts[len(h.Layouts)-1]
	for _, r := range where(h.requestsOf(record.Start), func(r *request) bool { return r.ack != nil }) {
		for _, d := range slices.Backward(deployments[r.Process]) {
			excused := slices.ContainsFunc(d.ack.Unreached, func(id int) bool {
				return slices.ContainsFunc(r.calls, func(c *record.Call) bool { return c.Node == layout.Address(id) })
			})
			if d.acked < r.sent && !excused {
				t.expect(r.ack.Version >= d.ack.Version, r.sent, "%s got version %d by %s, after version %d of %s was acknowledged by %s with %v unreached",
					r, r.ack.Version, &r.ack.Exchange, d.ack.Version, r.Process, &d.ack.Exchange, d.ack.Unreached)
				break
			}
		}
	}
}

func deployedProcessesAreFound(h *history, t *tally) {
	deployments := h.deployments()
	for _, c := range h.Calls {
		if d := deployments[c.Process]; c.Op == record.Start && c.Status > 0 && len(d) > 0 && d[0].acked < c.Sent {
			t.expect(c.Status != http.StatusNotFound, c.Sent, "a start of %s, deployed by %s, got %s", c.Process, &d[0].ack.Exchange, &c.Exchange)
		}
	}
}

func instancesKeepTheirVersion(h *history, t *tally) {
	deployments := h.deployments()
	for _, in := range h.instances {
		s := in.first((*step).showsRevision)
		start := in.started()
		if s == nil || start.ack == nil {
			continue
		}
		for _, d := range deployments[start.Process] {
			if d.ack.Version == start.ack.Version {
				t.expect(s.Element == record.RevisionElement+strconv.Itoa(d.Revision), s.Time, "%s belongs to another revision than %d, which is its version %d", s, d.Revision, d.ack.Version)
			}
		}
	}
}

// revision returns the revision of its process that an instance ran, or zero if it shows none.
func (in *instance) revision() int {
	s := in.first((*step).showsRevision)
	if s == nil {
		return 0
	}
	revision, _ := strconv.Atoi(strings.TrimPrefix(s.Element, record.RevisionElement))
	return revision
}

// startsWhatIsDeployed is the rule that a message or a signal which is sent after a deployment was
// acknowledged, and is acknowledged itself, starts that revision or a later one. Unlike for a start,
// it is no excuse that the deployment named the node as not reached. The rule relies on each such
// message having a correlation key of its own, or none.
func startsWhatIsDeployed(op record.Op) func(*history, *tally) {
	return func(h *history, t *tally) {
		for _, r := range where(h.requestsOf(op), func(r *request) bool { return r.ack != nil }) {
			for _, d := range h.startedByName[r.Name] {
				if d.acked >= r.offered {
					continue
				}
				started := slices.ContainsFunc(r.effects, func(s *step) bool {
					return s.starts() && s.in.Process == d.Process && s.in.revision() >= d.Revision
				})
				t.expect(started, r.acked, "%s, answered %s, did not start revision %d of %s, which was deployed by %s with %v unreached; its effects are %v",
					r, &r.ack.Exchange, d.Revision, d.Process, &d.ack.Exchange, d.ack.Unreached, r.effects)
			}
		}
	}
}

// definitionsNeverGoBack excuses an answer that names shards as missing, as the rules for other searches do.
func definitionsNeverGoBack(h *history, t *tally) {
	for _, searches := range groupBy(h.Definitions, func(s *record.DefinitionSearch) string { return s.Process }) {
		var best *record.DefinitionSearch
		exchange := func(s *record.DefinitionSearch) *record.Exchange { return &s.Exchange }
		answered := func(s *record.DefinitionSearch) {
			if best == nil || s.Version > best.Version {
				best = s
			}
		}
		sent := func(s *record.DefinitionSearch) {
			if best != nil && len(s.Missing) == 0 {
				t.expect(s.Version >= best.Version, s.Sent, "the search %s found version %d of %s, after %s had found version %d",
					&s.Exchange, s.Version, s.Process, &best.Exchange, best.Version)
			}
		}
		sweep(searches, exchange, answered, sent)
	}
}

func definitionSearchesNameAPosition(h *history, t *tally) {
	for _, s := range h.Definitions {
		t.expect(s.Position != "" || len(s.Missing) > 0, s.Sent, "the search %s for the definitions of %s names no position", &s.Exchange, s.Process)
	}
}

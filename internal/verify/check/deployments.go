package check

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/verify/record"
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
	deployments, layout := h.deployments(), h.Layouts[len(h.Layouts)-1]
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
		s, start := in.first((*step).showsRevision), in.started()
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

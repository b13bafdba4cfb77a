package process

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/why"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// explain asks why the harness's instance waits, of a cluster that knows nothing else.
func (h *harness) explain() *why.Explanation {
	ask := func(_ context.Context, req *api.Request) *api.Response {
		if req.GetGetInstance().GetInstanceKey() != testKey {
			return api.Failure(api.Code_NOT_FOUND, "it is not known")
		}
		described := h.live.Describe()
		described.Summary.Definition = &api.Definition{ProcessId: "p"}
		described.ReadAt = h.now
		return &api.Response{Result: &api.Response_Instance{Instance: described}}
	}
	explanation, refusal := why.Explain(context.Background(), ask, fmt.Sprint(testKey))
	require.Nil(h.t, refusal)
	return explanation
}

// checkExplanation requires a finding for each token that has no others inside, and returns the causes of all findings.
func (h *harness) checkExplanation(seed uint64) (causes []string) {
	findings := h.explain().Findings
	explained := map[string]bool{}
	for _, f := range findings {
		causes = append(causes, f.Cause)
		explained[f.ElementID] = true
		require.NotEqual(h.t, "NO_WAIT", f.Cause, "seed %d: %s", seed, f.Text)
		require.True(h.t, f.Cause != "END" || h.live.IsHeldAtEnd(), "seed %d: %s", seed, f.Text)
		require.NotContains(h.t, f.Text, "%!")
		// Nothing is known of workers, people or other runs here, and only a timer needs none of them.
		require.True(h.t, !f.Fine || f.Cause == "TIMER" && !h.live.Suspended(), "seed %d: %s", seed, f.Text)
	}
	if len(findings) >= 50 { // Further ones are left out.
		return causes
	}
	for _, t := range h.live.tokens {
		isExplained := explained[t.element.ID] || t.hasChildTokens() || len(t.joined) > 0
		for _, flow := range t.element.Outgoing { // The findings of an event-based gateway are at its events.
			isExplained = isExplained || explained[flow.Target.ID] && slices.Contains(t.element.Catches, flow.Target)
		}
		require.True(h.t, isExplained, "seed %d: nothing explains the token at %s", seed, t.element.ID)
	}
	for join := range h.live.Joins() {
		require.True(h.t, explained[join.Gateway.ID], "seed %d: nothing explains the tokens at %s", seed, join.Gateway.ID)
	}
	return causes
}

// rareTokens are models whose first step leaves a kind of token that the random ones lack.
var rareTokens = []string{
	"wait: intermediateCatchEvent; signal new-one\nstart -> wait",
	"fail: endEvent; error E\nstart -> fail",
	"a: " + decideDepot + "\nb: " + decideDepot + "\nstart -> a\nstart -> b",
}

func TestEveryTokenOfRandomModelsIsExplained(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	seen := map[string]bool{}
	check := func(h *harness, seed uint64) {
		for _, cause := range h.checkExplanation(seed) {
			seen[cause] = true
		}
	}
	for seed := range uint64(randomModels) {
		d := dice{rand.New(rand.NewPCG(seed, 1))}
		wander(t, seed, func(h *harness) {
			check(h, seed)
			if d.IntN(20) == 0 {
				h.do(request((*Runner).Suspend, &api.Suspend{HoldBefore: []string{d.elementID(h.live.Model)}}))
			}
		})
	}
	for _, model := range rareTokens {
		h := calledBy(t, model, Caller{Instance: testParent})
		for check(h, 0); h.live.Running(); check(h, 0) {
			h.catchingUp = true
			h.must(goOn)
		}
	}
	wanted := []string{"INCIDENT", "SUSPENDED", "ACTIVATION", "SUBSCRIPTION", "TERMINATION", "RUN", "JOIN", "JOIN_STUCK", "JOB_FAILED"}
	for kind := range ResumptionWait + 1 {
		wanted = append(wanted, kind.String())
	}
	require.Subset(t, slices.Collect(maps.Keys(seen)), wanted, "the generator must reach every kind of token")
}

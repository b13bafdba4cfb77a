package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestAResentCancellationLeavesTheCancelingListenersTheirJobs(t *testing.T) {
	h, _ := started(t, "check: userTask; with userTask; listen canceling tell\nstart -> check", "")
	h.must(cancel)
	require.Len(t, h.jobs(), 1)
	h.do(cancel)
	knownissue.Expect(t, "resent-cancellation-skips-listeners", func(t testing.TB) { require.Len(t, h.jobs(), 1) })
}

package speeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

func (h *history) addRounds(count int, busy float64, speeds ...float64) {
	for range count {
		answers := map[uint64]*wire.Speed{}
		for i, speed := range speeds {
			answers[uint64(i+1)] = &wire.Speed{PerCore: speed, Busy: busy}
		}
		h.add(answers)
	}
}

func TestOnlyTenBusyRoundsInARowAreJudged(t *testing.T) {
	var h history
	h.addRounds(9, 1, 100, 300)
	require.Empty(t, h.sustained())
	h.addRounds(1, 1, 10, 30)
	require.InDelta(t, 0.5, h.sustained()[1].Low, 1e-9, "what slows all alike means nothing")
	h.addRounds(1, 0.3, 100, 300)
	h.addRounds(9, 1, 100, 300)
	require.Empty(t, h.sustained())
}

func TestASpellOfSlownessProvesNothing(t *testing.T) {
	var h history
	h.addRounds(10, 1, 100, 100)
	h.addRounds(8, 1, 100, 300)
	require.InDelta(t, 1, h.sustained()[1].High, 1e-9)
	h.addRounds(1, 1, 100, 300)
	require.InDelta(t, 0.5, h.sustained()[1].High, 1e-9)
}

func TestANodeThatIsOftenOrLatelyAwayIsNotJudged(t *testing.T) {
	var h history
	h.addRounds(10, 1, 100, 100)
	h.addRounds(1, 1, 100)
	require.Len(t, h.sustained(), 1)
	h.addRounds(1, 1, 100, 100)
	require.Len(t, h.sustained(), 2)
	h.addRounds(2, 1, 100, 0)
	h.addRounds(1, 1, 100, 100)
	require.Len(t, h.sustained(), 1)
}

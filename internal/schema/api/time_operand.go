package api

import "time"

// Millis returns the operand for a time. Stored times are whole milliseconds, so a bound between two is rounded to the
// side that selects the same ones.
func (o Condition_Operator) Millis(t time.Time) int64 {
	if o == Condition_BELOW || o == Condition_AT_LEAST {
		t = t.Add(time.Millisecond - 1)
	}
	return t.UnixMilli()
}

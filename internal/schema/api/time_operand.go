package api

import "time"

// Bound returns the operand for a time. Stored times are whole milliseconds, so a bound between two is rounded to the
// side that selects the same ones.
func (o Condition_Operator) Bound(t time.Time) *Operand {
	millis := t.UnixMilli()
	if (o == Condition_BELOW || o == Condition_AT_LEAST) && t.After(time.UnixMilli(millis)) {
		return &Operand{Number: millis + 1, RoundedUp: true}
	}
	return &Operand{Number: millis}
}

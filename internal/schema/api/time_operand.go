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

// IsRange reports whether an operator admits the values on one side of its operand.
func (o Condition_Operator) IsRange() bool {
	return o == Condition_ABOVE || o == Condition_AT_LEAST || o == Condition_BELOW || o == Condition_AT_MOST
}

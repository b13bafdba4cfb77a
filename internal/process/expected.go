package process

import (
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// expect refuses a conditional write unless t sees each variable of a document with that value. Null stands for none too.
func (t *token) expect(doc []byte) *Refusal {
	for name, expected := range variables.All(doc) {
		value := t.stored(string(name))
		if value == nil {
			value = null
		}
		if !isSameValue(value, expected) {
			return refuse(api.Code_INVALID_STATE, "the variable %q does not have the expected value: read it again", name)
		}
	}
	return nil
}

package gateway

import (
	"encoding/json"
	"regexp"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var clusterVariableName = regexp.MustCompile(`^[a-zA-Z0-9_~@+-][a-zA-Z0-9_~@.+-]{0,255}$`)

func (c *check) clusterVariable(op *api.SetClusterVariable) {
	switch {
	case !clusterVariableName.MatchString(op.Name):
		c.invalid("the name of the cluster variable is %.100q: it must be 1 to 256 letters, digits or any of _~@.+-, and not begin with a dot", op.Name)
	case len(op.Value) == 0:
		op.Exists = true
	case len(op.Value) > api.MaxClusterVariableBytes:
		c.refuse(api.Code_TOO_LARGE, "the value is %d bytes and the limit is %d: store large data elsewhere", len(op.Value), api.MaxClusterVariableBytes)
	case !json.Valid(op.Value):
		c.invalid("the value of the cluster variable is not JSON")
	default: // It is checked at the depth at which expressions find it.
		doc, err := variables.Normalize([]byte(`{"camunda":{"vars":{"env":{"v":` + string(op.Value) + `}}}}`))
		if err != nil {
			c.invalid("%v", err)
			return
		}
		for _, name := range []string{"camunda", "vars", "env", "v"} {
			doc = variables.Get(doc, name)
		}
		op.Value = doc
	}
}

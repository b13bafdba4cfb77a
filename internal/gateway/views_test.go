package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFilterGetsTheCanonicalSpellingOfItsValues(t *testing.T) {
	for given, canonical := range map[string]string{
		`"AT\u0026T*"`:            `"AT&T*"`,
		` {"b": 1e1, "a": [1.0]}`: `{"a":[1],"b":10}`,
		`*1.0*`:                   `*1.0*`,
	} {
		condition := fmt.Sprintf(`conditions {field: "variables" variable: "v" operands {text: %q}}`, given)
		_, passed := submit(t, parse(t, `search {conditions {field: "$or" alternatives {`+condition+`}}}`))
		require.Equal(t, canonical, passed.GetSearch().Conditions[0].Alternatives[0].Conditions[0].Operands[0].Text)
		_, passed = submit(t, parse(t, `create_batch {type: CANCEL_PROCESS_INSTANCE `+condition+`}`))
		require.Equal(t, canonical, passed.GetCreateBatch().Conditions[0].Operands[0].Text)
		_, passed = submit(t, parse(t, fmt.Sprintf(`search {kind: VARIABLES conditions {field: "value" operands {text: %q}}}`, given)))
		require.Equal(t, canonical, passed.GetSearch().Conditions[0].Operands[0].Text)
	}
}

package feel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	requiredVariables = []string{"x", "y", "x.a", "`x.a`"}
	requiredLiterals  = []string{`1`, `1.0`, `10e-1`, `10`, `1e1`, `0`, `-0`, `0.00`, `0e2`, `-1`, `"1"`, `"a"`, `"\u0061"`, `"true"`, `true`, `false`, `null`, `[1]`, `[]`, `y`}
)

func randomCondition(r *rand.Rand, depth int) string {
	variable := requiredVariables[r.IntN(len(requiredVariables))]
	literal := func() string { return requiredLiterals[r.IntN(len(requiredLiterals))] }
	if depth > 0 && r.IntN(4) > 0 {
		forms := []string{"(%s) and (%s)", "(%s) or (%s)", "%s or %s", "%s and %s", "not(%s) or %s"}
		return fmt.Sprintf(forms[r.IntN(len(forms))], randomCondition(r, depth-1), randomCondition(r, depth-1))
	}
	forms := []string{"%[1]s = %[2]s", "%[2]s = %[1]s", "%[1]s != %[2]s", "%[1]s in %[2]s", "%[1]s in (%[2]s, %[3]s)", "%[1]s in [%[2]s, %[3]s]", "%[1]s in (%[2]s, != %[3]s)", "%[2]s"}
	return fmt.Sprintf(forms[r.IntN(len(forms))], variable, literal(), literal())
}

// Two conditions count as disjoint by their requirements alone, so this is all that such a verdict rests on.
func TestRequirementsHoldWheneverTheirConditionDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	values := append(slices.Clone(requiredLiterals[:len(requiredLiterals)-1]), `{a: 1}`, `{a: "a"}`, `[{a: 1}]`, `["a"]`, `[true]`)
	checked := 0
	for range 3000 {
		condition := randomCondition(r, r.IntN(3))
		e, err := Compile(condition)
		if err != nil {
			continue
		}
		requirements, canHold := e.Requirements()
		for i := 0; i < 20 && (len(requirements) > 0 || !canHold); i++ {
			pick := func() string { return values[r.IntN(len(values))] }
			source := fmt.Sprintf("{x: %s, y: %s, `x.a`: %s, all: [(%s), x, y, x.a, `x.a`]}.all", pick(), pick(), pick(), condition)
			whole, err := Compile(source)
			require.NoError(t, err, source)
			result, _, err := whole.Eval(nil, time.Time{})
			require.NoError(t, err, source)
			all := result.(List)
			if all[0] != true {
				continue
			}
			require.True(t, canHold, source)
			for _, requirement := range requirements {
				value := all[1+slices.Index([]string{`"x"`, `"y"`, `"x""a"`, `"x.a"`}, requirement.Variable)]
				if list, ok := value.(List); ok && len(list) > 0 {
					value = list[0]
				}
				text := fmt.Sprint(value)
				if s, ok := value.(string); ok {
					text = strconv.Quote(s)
				}
				require.NotEqual(t, requirement.IsNegated, slices.Contains(requirement.Values, text), "%s: %v, and the value is %s", source, requirement, text)
				checked++
			}
		}
	}
	require.Greater(t, checked, 1000)
}

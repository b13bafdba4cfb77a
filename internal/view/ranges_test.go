package view

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestRangesFindWhatAPlainComparisonDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	number := func() string {
		return pick("", "-") + pick("0", "9", "10", "900", "9007199254740993", "9007199254740992") + pick("", "", ".0", ".05", ".50") + pick("", "", "e2", "E-1", "e+0")
	}
	text := func() string { return pick("a", "b", "B", "é", "10", "9") + pick("", "", " ", "a", "!") }
	type parcel struct {
		key       uint64
		id, label string
		weight    *big.Rat
	}
	f := newFixture(t)
	f.setIndex(1, true)
	var parcels []parcel
	for n := range 200 {
		p := parcel{id: text() + fmt.Sprint(n)}
		value := pick("true", "null", "[1]", `{"a":1}`)
		switch random.IntN(5) {
		case 0, 1:
			value = number()
			p.weight, _ = new(big.Rat).SetString(value)
		case 2, 3:
			p.label = text()
			value = `"` + strings.ReplaceAll(p.label, "a", pick("a", `\u0061`)) + `"`
		}
		p.key = f.start(order, p.id, `{"size":`+value+`}`)
		f.now++
		parcels = append(parcels, p)
	}
	f.settle()
	for operator, admits := range map[api.Condition_Operator]func(int) bool{
		api.Condition_ABOVE: func(n int) bool { return n > 0 }, api.Condition_AT_LEAST: func(n int) bool { return n >= 0 },
		api.Condition_BELOW: func(n int) bool { return n < 0 }, api.Condition_AT_MOST: func(n int) bool { return n <= 0 },
	} {
		check := func(field, operand string, matches func(parcel) bool) {
			var want []uint64
			for _, p := range parcels {
				if matches(p) {
					want = append(want, p.key)
				}
			}
			condition := where(field, operator, operand)
			condition.Variable = "size"
			require.Equal(t, want, instancesOf(f.find(api.Search_INSTANCES, condition)), "%s %v %s", field, operator, operand)
		}
		for n := range 25 {
			id := parcels[n].id
			label := []string{"a", "a ", "B", "é", "9", "10"}[n%6]
			weight := []string{"0", "-0.0", "900", "9e2", "0.905e1", "-10.5", "9007199254740992"}[n%7]
			bound, _ := new(big.Rat).SetString(weight)
			check(api.FieldBusinessID, id, func(p parcel) bool { return admits(strings.Compare(p.id, id)) })
			check(api.FieldVariables, weight, func(p parcel) bool { return p.weight != nil && admits(p.weight.Cmp(bound)) })
			check(api.FieldVariables, `"`+label+`"`, func(p parcel) bool { return p.label != "" && admits(strings.Compare(p.label, label)) })
		}
	}
}

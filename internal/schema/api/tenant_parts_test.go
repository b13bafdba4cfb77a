package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTenantKeepsAnEqualPartOfABoundedList(t *testing.T) {
	for tenants, part := range map[int]int{1: 100, 50: 100, 1000: 5} {
		var names []string
		for n := range tenants * 110 {
			names = append(names, Qualify(fmt.Sprint("t", n/110), fmt.Sprint(n%110)))
		}
		first, rest := CutForEachTenant(names, func(name string) string { return name }, 100)
		require.Len(t, first, tenants*part)
		require.Len(t, rest, len(names)-len(first))
		require.Equal(t, names[len(names)-110:][:part], first[len(first)-part:])
	}
}

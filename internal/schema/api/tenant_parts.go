package api

// CutForEachTenant divides a list into the first items of each tenant and the rest, so that no tenant's items crowd out
// another's. A tenant keeps up to each of them. Over 50 tenants share the room of 50 equally, but keep at least one each.
func CutForEachTenant[T any](items []T, qualifiedName func(T) string, each int) (first, rest []T) {
	const fullParts = 50
	taken := map[string]int{}
	for _, item := range items {
		taken[TenantOf(qualifiedName(item))] = 0
	}
	each = max(1, each*fullParts/max(fullParts, len(taken)))
	for _, item := range items {
		if tenant := TenantOf(qualifiedName(item)); taken[tenant] < each {
			taken[tenant]++
			first = append(first, item)
		} else {
			rest = append(rest, item)
		}
	}
	return first, rest
}

package mesh

// byNode has a value for each node. Ids are handed out in order, so it is a slice. Each message looks several nodes up, and
// in a large cluster each look-up in a map missed the processor's cache more than once.
type byNode[T any] []T

func (b byNode[T]) get(id uint64) (value T) {
	if id < uint64(len(b)) {
		value = b[id]
	}
	return value
}

// with may change b. The id must be that of a member, since it sets the size.
func (b byNode[T]) with(id uint64, value T) byNode[T] {
	if id >= uint64(len(b)) {
		b = append(b, make([]T, id+1-uint64(len(b)))...)
	}
	b[id] = value
	return b
}

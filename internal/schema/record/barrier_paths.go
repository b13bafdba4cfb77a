package record

// These are the bits of Meta.BarrierPaths: the ways in which an acknowledgement barrier passes from
// one instance to another.
const (
	// ByCall leads from a parent to its child's start, and from a child's end or throw to its parent.
	ByCall uint32 = 1 << iota
	// BySuccession leads from the end of an instance that a message started to the start of
	// the next with the same correlation key.
	BySuccession
)

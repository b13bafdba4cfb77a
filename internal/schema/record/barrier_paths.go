package record

// ByCall is the bit of Meta.BarrierPaths which says that an acknowledgement barrier passes from a parent to its
// child, and from a child's end or throw to its parent.
const ByCall uint32 = 1

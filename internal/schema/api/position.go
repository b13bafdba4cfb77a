package api

// EventErased is the type of the one event that the feed has, and no journal.
const EventErased = "INSTANCE_ERASED"

// Cursor returns the cursor of the feed that follows an entry of a position.
func (p *Progress) Cursor() *FeedCursor {
	return &FeedCursor{Progress: &Progress{FirstSlot: p.FirstSlot, LastSlot: p.LastSlot, Change: p.Change}, Cluster: p.Cluster, Setbacks: p.Setbacks, Kept: p.Kept}
}

package backup

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// Nodes that an operator has given up may still be a quorum, and may still reach the storage. Their points would be those of
// another history. A restore might take one as the latest, and pruning by one would delete the files of the true points.
//
// So the cluster leaves a file for the latest such order that it follows, and no node that is behind it publishes a point.

// Fence records the order that the node follows, which may be zero. It returns an error if the node must not publish.
func (l *Ledger) Fence(order uint64) error {
	if err := l.CheckSuccession(0); errors.Is(err, ErrSuperseded) {
		return err
	}
	place := l.Place.Sub("orders")
	names, _ := place.List("") // A node that may not list is not kept from backing up.
	for _, name := range names {
		if later, err := strconv.ParseUint(name, 10, 64); err == nil && later > order {
			return fmt.Errorf("%s says that the cluster has gone on without some nodes, and this node has not heard of that", place.Sub(name))
		}
	}
	name := fmt.Sprintf(numberLayout, order)
	if order == 0 || slices.Contains(names, name) {
		return nil
	}
	_, err := Claim(place, name, l.Node)
	return err
}

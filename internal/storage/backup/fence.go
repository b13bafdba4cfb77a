package backup

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Nodes that an operator has given up may still be a quorum, and may still reach the storage. Their points would be those of
// another history. A restore might take one as the latest, and pruning by one would delete the files of the true points.
//
// So the cluster leaves a file for the latest such order that it follows, and no node that is behind it publishes a point.
// It also leaves one for each node that has been given up, by which that node stops even if it never meets the cluster.

const ordersFolder = "orders"

// Fence records the order that the node follows, which may be zero. It returns an error if the node must not publish.
func (l *Ledger) Fence(order uint64) error {
	if err := l.CheckSuccession(0); errors.Is(err, ErrSuperseded) {
		return err
	}
	place := l.Place.Sub(ordersFolder)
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

func givenUpPrefix(node uint64) string { return fmt.Sprintf("gave-up-%d-at-", node) }

// RecordGivenUp leaves the file which says that an order has given up a node.
func (p Points) RecordGivenUp(node, order, writer uint64) error {
	_, err := Claim(p.Place.Sub(ordersFolder), givenUpPrefix(node)+fmt.Sprintf(numberLayout, order), writer)
	return err
}

// FindGivenUp returns the path of such a file for a node that follows an earlier order. It returns "" if there is none, or if that is not known.
func (p Points) FindGivenUp(node, follows uint64) string {
	place := p.Place.Sub(ordersFolder)
	names, _ := place.List("")
	for _, name := range names {
		number, isOwn := strings.CutPrefix(name, givenUpPrefix(node))
		if order, err := strconv.ParseUint(number, 10, 64); isOwn && err == nil && order > follows {
			return fmt.Sprint(place.Sub(name))
		}
	}
	return ""
}

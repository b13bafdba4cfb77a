package flow

import (
	"container/heap"
	"slices"
)

// turns says which of the flows with commands is served next. It is fair queueing on two levels: the classes
// share the window by their weights, and the flows of a class have equal parts of its share. So what a class
// gets does not depend on how many flows the others have.
//
// On each level, a virtual time advances by the cost of what is served. Nobody earns credit by being idle, and all keep their debts.
type turns[T any] struct {
	classes     [classes]classTurns[T]
	virtualTime Work
	// startsYield says that requests to running instances are waiting in an overload. The starts then get less, so that a backlog forms
	// in their queues, where it can still be refused, and not in those of the steps that they cause.
	startsYield bool
}

// turnFor returns the virtual time that some work takes in a class.
func (t *turns[T]) turnFor(class Class, cost Work) Work {
	if class == Start && t.startsYield {
		return Work(float64(cost) / yieldingWeight)
	}
	return Work(float64(cost) / class.weight())
}

type classTurns[T any] struct {
	// waiting is ordered by the virtual time at which each flow's next command would end.
	waiting     queueHeap[T]
	virtualTime Work
	// servedUntil is in the virtual time of the classes, which advances by cost over weight.
	servedUntil Work
	tenants     waitingTenants
}

// join is for a flow that has got its first command.
func (t *turns[T]) join(q *queue[T]) {
	c := &t.classes[q.id.Class]
	if len(c.waiting) == 0 {
		c.servedUntil = max(c.servedUntil, t.virtualTime)
	}
	q.nextServed = max(q.nextServed, c.virtualTime)
	q.turnEnds = q.nextServed + q.nextCost()
	heap.Push(&c.waiting, q)
	c.tenants.add(q.tenant, 1)
}

// next returns the flow whose turn it is, or nil.
//
// On both levels, the turn goes to the command that would end first. So a costly command waits for its share beforehand,
// while cheap ones pass it. If its class paid afterwards, all the flows of that class would wait for several times its cost.
func (t *turns[T]) next() (next *queue[T]) {
	var earliest Work
	for i := range t.classes {
		c := &t.classes[i]
		if len(c.waiting) == 0 {
			continue
		}
		q := c.first()
		if ends := c.servedUntil + t.turnFor(q.id.Class, q.nextCost()); next == nil || ends < earliest {
			next = q
			earliest = ends
		}
	}
	return next
}

// first returns the flow that is next in its class. Its estimate or its crowd may have risen since it took its place.
func (c *classTurns[T]) first() *queue[T] {
	for {
		q := c.waiting[0]
		ends := q.nextServed + q.nextCost()*c.crowd(q)
		if ends <= q.turnEnds {
			return q
		}
		q.turnEnds = ends
		heap.Fix(&c.waiting, 0)
	}
}

// served charges for a command that has been taken from the flow that was next.
func (t *turns[T]) served(q *queue[T], cost Work) {
	c := &t.classes[q.id.Class]
	c.servedUntil += t.turnFor(q.id.Class, cost)
	t.virtualTime = max(t.virtualTime, c.servedUntil)
	c.virtualTime = max(c.virtualTime, q.nextServed)
	q.nextServed += cost * c.crowd(q)
	if q.empty() {
		heap.Pop(&c.waiting)
		c.tenants.add(q.tenant, -1)
	} else {
		q.turnEnds = q.nextServed + q.nextCost()
		heap.Fix(&c.waiting, 0)
	}
}

// dropEmpty is for after commands have left their queues out of turn.
func (t *turns[T]) dropEmpty() {
	for i := range t.classes {
		c := &t.classes[i]
		for _, q := range c.waiting {
			if q.empty() {
				c.tenants.add(q.tenant, -1)
			}
		}
		c.waiting = slices.DeleteFunc(c.waiting, (*queue[T]).empty)
		heap.Init(&c.waiting)
	}
}

type queueHeap[T any] []*queue[T]

func (h queueHeap[T]) Less(i, j int) bool { return h[i].turnEnds < h[j].turnEnds }
func (h queueHeap[T]) Len() int           { return len(h) }
func (h queueHeap[T]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *queueHeap[T]) Push(q any)        { *h = append(*h, q.(*queue[T])) }

func (h *queueHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

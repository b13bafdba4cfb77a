// Package explore searches all states of a protocol's model.
package explore

import "slices"

// Until visits the states that can be reached from the zero S, breadth first, until one is wanted. steps yields each
// step that a state allows, with its result. Until returns the number of states found, the last one visited, and,
// if that is wanted, a shortest way to it.
func Until[S comparable, Step any](steps func(from S, to func(Step, S)), wanted func(S) bool) (states int, last S, way []Step) {
	queue := []S{last}
	parents := map[S]int{last: 0}
	for n := 0; n < len(queue); n++ {
		last = queue[n]
		if wanted(last) {
			for at := n; at != 0; at = parents[queue[at]] {
				way = append(way, stepBetween(steps, queue[parents[queue[at]]], queue[at]))
			}
			slices.Reverse(way)
			break
		}
		steps(last, func(_ Step, next S) {
			if _, seen := parents[next]; !seen {
				parents[next] = n
				queue = append(queue, next)
			}
		})
	}
	return len(queue), last, way
}

func stepBetween[S comparable, Step any](steps func(S, func(Step, S)), from, to S) Step {
	var found []Step
	steps(from, func(s Step, next S) {
		if next == to {
			found = append(found, s)
		}
	})
	return found[0]
}

package term

// CountDown lowers a count by one, and deletes it unless it stays positive.
func CountDown[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] <= 0 {
		delete(counts, key)
	}
}

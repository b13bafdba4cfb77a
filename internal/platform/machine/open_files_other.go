//go:build !unix

package machine

// OpenFiles returns how many descriptors the process may have.
func OpenFiles() int { return unlimitedFiles }

package record

import "cmp"

// Repeats reports whether the command has the content and the caller of the request that stored a fingerprint.
func (c *Command) Repeats(stored uint64) bool {
	return stored == c.Fingerprint || stored == cmp.Or(c.FormerFingerprint, c.Fingerprint)
}

// Repeats is like [Command.Repeats].
func (c *CatalogCommand) Repeats(stored uint64) bool {
	return (&Command{Fingerprint: c.Fingerprint, FormerFingerprint: c.FormerFingerprint}).Repeats(stored)
}

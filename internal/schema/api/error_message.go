package api

import "strings"

// MaxErrorMessage bounds a job's error message, in bytes.
const MaxErrorMessage = 10_000

// ErrorMessage returns a worker's text as it is stored: valid UTF-8, and cut to MaxErrorMessage.
func ErrorMessage(text string) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	if len(text) <= MaxErrorMessage {
		return text
	}
	const ellipsis = "…"
	return strings.ToValidUTF8(text[:MaxErrorMessage-len(ellipsis)], "") + ellipsis
}

//go:build forgetful

package engine

// This build is broken on purpose, to show that the checker notices.
const forgetRequestIDs = true

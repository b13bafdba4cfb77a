//go:build forgetful

package frontend

// This build is broken on purpose, to show that the checker notices.
const forgetRequestIDs = true

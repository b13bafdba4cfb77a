//go:build !forgetful

package engine

const forgetRequestIDs = false

//go:build !forgetful

package frontend

const forgetRequestIDs = false

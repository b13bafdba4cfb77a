// Package admission tells package flow what it needs to know of a shard's commands before they are logged.
//
// A Classifier finds the flow that a command belongs to. The rest keeps a shard from accepting more timers than it can
// fire in time: a HotSpotDetector estimates their cost and finds the due times that are full, and the Gate refuses the
// starts that would add to those. None of this changes what a logged command does.
package admission

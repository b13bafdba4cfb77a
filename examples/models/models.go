// Package models holds Kestrel Parcel's example processes, for the demo, the
// benchmarks and the tests.
package models

import _ "embed"

// Shipment is the process "shipment": a carrier booking, a wait for customs
// that a port closure can interrupt, and two timers.
//
//go:embed shipment.bpmn
var Shipment []byte

// MidnightRelease is the process "midnight-release": a timer on a date, then a job.
//
//go:embed midnight-release.bpmn
var MidnightRelease []byte

// CustomsCheck is a DMN file: a decision table, and a literal expression that it requires.
//
//go:embed customs-check.dmn
var CustomsCheck []byte

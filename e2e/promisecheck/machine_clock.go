//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// This file allows for a machine whose own wall clock moves during a run, as that of a virtual machine does. All nodes share that
// clock, so it is a fault beyond those that the run injects, and the guarantees say what it costs. On a steady clock nothing is excused.

const (
	// The cluster's time follows a step of up to maxStep only slowly. After a longer jump, the shards wait as long again, up to maxJumpWait.
	maxStep, maxJumpWait = 2 * sec, 60 * sec
	// minStep is above the error of reading two clocks in turn.
	minStep = 100
	// stampRounding covers that stamps are whole milliseconds, and the upper bound of the time.
	stampRounding = 2 * ms
)

// A Step says that the wall clock moved against the monotonic one, between two of its readings.
type Step struct{ From, To, By int64 }

// watchClock records the steps.
func watchClock(c *cluster) {
	start := time.Now()
	var shift int64
	for from := start.UnixMicro(); !c.closed.Load(); time.Sleep(10 * time.Millisecond) {
		before, t := time.Now(), time.Now()
		if time.Since(before).Microseconds() > minStep/2 {
			continue // The reading was interrupted.
		}
		if by := t.UnixMicro() - start.UnixMicro() - t.Sub(start).Microseconds() - shift; max(by, -by) > minStep {
			shift += by
			c.rec.do(func() { c.rec.Steps = append(c.rec.Steps, Step{from, t.UnixMicro(), by}) })
		}
		from = t.UnixMicro()
	}
}

// stepped returns how far the small steps up to some moment have taken the wall clock above its lowest point, and below its highest.
func (r *Record) stepped(at int64) (forward, back int64) {
	for _, s := range r.Steps {
		if s.From > at {
			break
		}
		if s.By <= maxStep {
			forward, back = max(0, forward+s.By), max(0, back-s.By)
		}
	}
	return forward, back
}

// lag is the most by which the cluster's time can be behind the wall clock.
func (r *Record) lag(at int64) int64 {
	forward, _ := r.stepped(at)
	return forward
}

// earliestStamp and latestStamp bound the stamp of what happens at some moment by the wall clock.
func (r *Record) earliestStamp(at int64) int64 { return at - stampRounding - r.lag(at) }

func (r *Record) latestStamp(at int64) int64 {
	_, back := r.stepped(at)
	return at + stampRounding + back
}

// jumps returns the longer steps ahead, each with the wait that follows it. The machine stood still in those, so no shard was live.
func (r *Record) jumps() (spans []Span) {
	for _, s := range r.Steps {
		if s.By > maxStep {
			spans = append(spans, Span{From: s.From, To: s.To + min(s.By, maxJumpWait)})
		}
	}
	return spans
}

func (v *verdict) hasJump(from, to int64) bool {
	return slices.ContainsFunc(v.jumped, func(s Span) bool { return s.From <= to && from <= s.To })
}

func (v *verdict) describeClock() string {
	forward, back := v.stepped(forever)
	return fmt.Sprintf("its wall clock stepped %d ms ahead and %d ms back, and jumped %d times", forward/ms, back/ms, len(v.jumped))
}

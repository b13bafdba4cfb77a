package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A Cost is what some work took. Package rows explains how it is counted and bounded.
type Cost = rows.Cost

// Budget is what the commands of one class may cost in one entry before the rest is put off.
var Budget = Cost{Work: 8 * process.BatchWork, Written: 8 << 20, Loaded: 64 << 20}

// classOf returns the class whose budget pays for a command.
func classOf(cmd *record.Command) rows.Class {
	switch {
	case cmd.Request != nil:
		return rows.ClientRequests
	case cmd.Work != nil || cmd.Schedules != nil || cmd.BatchSlice != nil:
		return rows.OwnWork
	default:
		return rows.Envelopes
	}
}

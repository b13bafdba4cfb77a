package rest

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type timerMoveRequest struct {
	ElementID string `json:"elementId" doc:"The id of a timer event. All of its timers in the instance are moved."`
	DueAt     *Time  `json:"dueAt,omitempty" doc:"The default is now, and so is a time in the past."`
}

func moveTimer(c *call, b *timerMoveRequest) *api.Request {
	move := &api.MoveTimer{InstanceKey: c.path("key"), ElementId: b.ElementID}
	if b.DueAt != nil {
		due, err := api.ParseTime(string(*b.DueAt))
		if err != nil {
			c.invalid("dueAt must be a time such as 2026-03-01T12:00:00Z")
		}
		move.DueAt = due.Add(time.Millisecond - 1).UnixMilli() // Rounding down would fire early.
	}
	return &api.Request{Op: &api.Request_MoveTimer{MoveTimer: move}}
}

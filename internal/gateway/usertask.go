package gateway

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func (c *check) updateUserTask(u *api.UpdateUserTask) {
	c.key("user task key", u.UserTaskKey)
	c.taskAttributes(u)
}

func (c *check) taskAttributes(u *api.UpdateUserTask) {
	c.optional("action", u.Action)
	c.names("name of a candidate user", u.CandidateUsers.GetNames())
	c.names("name of a candidate group", u.CandidateGroups.GetNames())
	c.date("due date", u.DueDate)
	c.date("follow-up date", u.FollowUpDate)
	if priority := u.GetPriority(); priority < 0 || priority > api.MaxPriority {
		c.invalid("the priority is %d: it must be from 0 to %d", priority, api.MaxPriority)
	}
}

// date rewrites a date as RFC 3339, which is all that a shard reads.
func (c *check) date(what string, date *string) {
	if date == nil || *date == "" {
		return
	}
	c.optional(what, *date)
	if _, err := time.Parse(time.RFC3339, *date); err == nil {
		return
	}
	if at, err := api.ParseTime(*date); err == nil {
		*date = at.Format(time.RFC3339Nano)
	} else {
		c.invalid("the %s %q is not RFC 3339: write it like 2027-01-31T12:00:00Z", what, *date)
	}
}

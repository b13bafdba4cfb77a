package gateway

import (
	"context"
	"hash/maphash"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const tooSlow = "this node is not keeping up with its requests, and another may have room"

var (
	writeForSlowNode = api.NoRoomForWrite(api.Reason_NODE_BEHIND, tooSlow)
	readForSlowNode  = api.NoRoomForRead(api.Reason_NODE_BEHIND, tooSlow)
)

// WithIntake returns a backend that refuses what an Intake does, before any check. Polls wait on purpose, and always pass.
func WithIntake(next api.Backend, intake *flow.Intake) api.Backend {
	return &intakeBackend{next, intake, maphash.MakeSeed()}
}

type intakeBackend struct {
	next   api.Backend
	intake *flow.Intake
	seed   maphash.Seed
}

func (b *intakeBackend) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	kind := flow.OtherWrite
	refusal := writeForSlowNode
	if req.GetStart() != nil {
		kind = flow.StartRequest
	} else if req.Role() == api.RoleRead {
		kind = flow.ReadRequest
		refusal = readForSlowNode
	}
	if req.GetActivateJobs() != nil || b.intake.Admit(kind, func() uint64 { return maphash.Comparable(b.seed, sourceOf(ctx, req)) }) {
		b.next.Submit(ctx, req, done)
	} else {
		done(refusal)
	}
}

package node

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// signOutList is the catalog as an auth.SignOutList.
type signOutList struct{ engine *engine.Engine }

func (l signOutList) Add(ctx context.Context, entry *record.SignOut) error {
	_, err := await(ctx, func(done func([]*record.SignOut, error)) { l.engine.SignOut(entry, done) })
	return err
}

func (l signOutList) After(ctx context.Context, sequence uint64) ([]*record.SignOut, error) {
	return await(ctx, func(done func([]*record.SignOut, error)) { l.engine.SignOutsAfter(sequence, done) })
}

func (l signOutList) RestoredAt() time.Time { return l.engine.RestoredAt() }

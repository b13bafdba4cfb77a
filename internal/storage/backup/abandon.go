package backup

import (
	"bytes"
	"context"
	"errors"
)

var errAbandoned = errors.New("the node is stopping, and the backup's storage has not answered")

// Abandonable returns a place whose writers stop waiting for p once ctx has ended. A write to a network
// disk cannot be cancelled, so it goes on behind them, and leaves no more than a crash would.
func Abandonable(ctx context.Context, p Place) Place {
	if p == nil {
		return nil
	}
	return abandonablePlace{p, ctx}
}

type abandonablePlace struct {
	Place
	ctx context.Context
}

func (p abandonablePlace) Sub(name string) Place { return abandonablePlace{p.Place.Sub(name), p.ctx} }

func (p abandonablePlace) Create(name string, node uint64) (Upload, error) {
	u := &abandonableUpload{ctx: p.ctx}
	err := u.await(func() (err error) {
		u.upload, err = p.Place.Create(name, node)
		return err
	})
	if err != nil {
		return nil, err
	}
	return u, nil
}

type abandonableUpload struct {
	ctx    context.Context
	upload Upload
}

// await runs an operation beside its caller. None begins after one has been abandoned.
func (u *abandonableUpload) await(operation func() error) error {
	if u.ctx.Err() != nil {
		return errAbandoned
	}
	ended := make(chan error, 1)
	go func() { ended <- operation() }()
	select {
	case err := <-ended:
		return err
	case <-u.ctx.Done():
		return errAbandoned
	}
}

func (u *abandonableUpload) Write(p []byte) (int, error) {
	own := bytes.Clone(p) // The write may outlast this call.
	err := u.await(func() error {
		_, err := u.upload.Write(own)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (u *abandonableUpload) Commit() error { return u.await(u.upload.Commit) }

func (u *abandonableUpload) Abort() {
	_ = u.await(func() error {
		u.upload.Abort()
		return nil
	})
}

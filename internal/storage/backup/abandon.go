package backup

import (
	"context"
	"errors"
	"io"
)

var errAbandoned = errors.New("the node is stopping, and the backup's storage has not answered")

// Abandonable returns a place whose users stop waiting for p once ctx has ended. A call to a network
// disk cannot be cancelled, so it goes on behind them, and a write leaves no more than a crash would.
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
	upload, err := await(p.ctx, func() (Upload, error) { return p.Place.Create(name, node) })
	if err != nil {
		return nil, err
	}
	return &abandonableUpload{ctx: p.ctx, upload: upload}, nil
}

func (p abandonablePlace) Open(name string) (io.ReadCloser, error) {
	file, err := await(p.ctx, func() (io.ReadCloser, error) { return p.Place.Open(name) })
	if err != nil {
		return nil, err
	}
	return abandonableFile{p.ctx, file}, nil
}

func (p abandonablePlace) List(before string) ([]string, error) {
	return await(p.ctx, func() ([]string, error) { return p.Place.List(before) })
}

func (p abandonablePlace) ListAfter(after string) ([]string, bool, error) {
	type page struct {
		names []string
		more  bool
	}
	listed, err := await(p.ctx, func() (page, error) {
		names, more, err := p.Place.ListAfter(after)
		return page{names, more}, err
	})
	return listed.names, listed.more, err
}

func (p abandonablePlace) Has(name string) (bool, error) {
	return await(p.ctx, func() (bool, error) { return p.Place.Has(name) })
}

func (p abandonablePlace) Remove(name string) error {
	return awaitEnd(p.ctx, func() error { return p.Place.Remove(name) })
}

type abandonableFile struct {
	ctx  context.Context
	file io.ReadCloser
}

func (f abandonableFile) Read(into []byte) (int, error) {
	own := make([]byte, len(into)) // The read may outlast this call.
	n, err := await(f.ctx, func() (int, error) { return f.file.Read(own) })
	return copy(into, own[:n]), err
}

func (f abandonableFile) Close() error { return awaitEnd(f.ctx, f.file.Close) }

type abandonableUpload struct {
	ctx    context.Context
	upload Upload
	// own has a copy of what is being written, since a write may outlast its call.
	own []byte
}

// await runs an operation beside its caller. None begins after one has been abandoned.
func await[T any](ctx context.Context, operation func() (T, error)) (T, error) {
	var result, none T
	if ctx.Err() != nil {
		return none, errAbandoned
	}
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		return none, errAbandoned
	}
}

func awaitEnd(ctx context.Context, operation func() error) error {
	_, err := await(ctx, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

func (u *abandonableUpload) Write(p []byte) (int, error) {
	if u.ctx.Err() != nil {
		return 0, errAbandoned
	}
	u.own = append(u.own[:0], p...)
	return await(u.ctx, func() (int, error) { return u.upload.Write(u.own) })
}

func (u *abandonableUpload) Commit() error { return awaitEnd(u.ctx, u.upload.Commit) }

func (u *abandonableUpload) Abort() {
	_ = awaitEnd(u.ctx, func() error {
		u.upload.Abort()
		return nil
	})
}

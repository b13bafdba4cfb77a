package documents

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A download checks an object as it passes. It bounds each wait for the store, however slowly the client reads.
type download struct {
	service  *Service
	document *api.Document
	content  io.ReadCloser
	cancel   context.CancelFunc
	silence  *time.Timer
	left     int64
	sum      hash.Hash
}

var errDamaged = errors.New("its content does not have the document's hash")

func (d *download) Read(into []byte) (int, error) {
	if d.left == 0 {
		return 0, io.EOF
	}
	d.silence.Reset(storeTimeout(0))
	n, err := io.ReadFull(d.content, into[:min(int64(len(into)), d.left)])
	d.silence.Stop()
	d.sum.Write(into[:n])
	if err == nil && d.left == int64(n) && hex.EncodeToString(d.sum.Sum(nil)) != d.document.ContentHash {
		err = errDamaged
	}
	if err != nil {
		err = fmt.Errorf("object %s: %w", d.document.Object, err)
		d.service.outage(err)
		return 0, err
	}
	d.left -= int64(n)
	return n, nil
}

func (d *download) Close() error {
	defer d.cancel()
	return d.content.Close()
}

package exchange_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestOutboxLingersOnlyWhenBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		sent := map[time.Duration][]string{}
		outbox := exchange.NewOutbox[string]()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			for _, item := range []string{"a", "b", "c", "d", "e", "f", "g"} {
				outbox.Put(item)
				time.Sleep(1100 * time.Microsecond)
			}
			time.Sleep(100*time.Millisecond - time.Since(began))
			outbox.Put("h")
			time.Sleep(time.Second)
			cancel()
		}()
		err := outbox.Drain(ctx, func() time.Duration { return 5 * time.Millisecond }, func(items []string) error {
			sent[time.Since(began)] = append([]string{}, items...)
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, map[time.Duration][]string{
			0: {"a"}, 1100 * time.Microsecond: {"b"}, // The quiet time before pays for this one.
			4 * time.Millisecond: {"c", "d"}, 9 * time.Millisecond: {"e", "f", "g"}, 100 * time.Millisecond: {"h"},
		}, sent)
	})
}

// batches decodes what it is sent with the standard protobuf library.
type batches []*api.ResponseBatch

func (b *batches) SendMsg(m any) error {
	batch := new(api.ResponseBatch)
	*b = append(*b, batch)
	return proto.Unmarshal(m.(exchange.Raw), batch)
}

func TestWriterTagsItemsAndCutsBatches(t *testing.T) {
	var sent batches
	w := exchange.Writer{Stream: &sent}
	shared := &api.Response{Tag: 999, Detail: string(make([]byte, 100<<10))}
	for tag := range uint64(4) {
		require.NoError(t, w.Add(tag, shared))
	}
	require.NoError(t, w.Flush())
	require.NoError(t, w.Flush())

	var tags [][]uint64
	for _, batch := range sent {
		tags = append(tags, nil)
		for _, resp := range batch.Responses {
			require.Equal(t, shared.Detail, resp.Detail)
			tags[len(tags)-1] = append(tags[len(tags)-1], resp.Tag)
		}
	}
	require.Equal(t, [][]uint64{{0, 1, 2}, {3}}, tags)
	require.EqualValues(t, 999, shared.Tag)
}

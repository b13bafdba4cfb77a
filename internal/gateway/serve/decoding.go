package serve

import (
	"bytes"
	"fmt"
	"io"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/memory"
)

// A message can grow twice on its way in: a thousand times by decompression, and a hundred times by
// decoding. gRPC would do both for all calls at once, before any interceptor runs. So decompression
// is put off until the codec has the message, and the codec does both when the pool gives it a turn.

// stillCompressed is put before a message whose decompression was put off. No protobuf message
// begins with it.
const stillCompressed = 0

// deferredGzip is a grpc.Decompressor that only marks a message as compressed.
type deferredGzip struct{}

func (deferredGzip) Type() string { return gzip.Name }

func (deferredGzip) Do(compressed io.Reader) ([]byte, error) {
	return io.ReadAll(io.MultiReader(bytes.NewReader([]byte{stillCompressed}), compressed))
}

// A boundedCodec decodes requests within the bounds of a pool.
type boundedCodec struct {
	exchange.Codec
	pool *memory.Pool
}

// Unmarshal implements encoding.CodecV2.
func (c boundedCodec) Unmarshal(data mem.BufferSlice, into any) (err error) {
	var first [1]byte
	compressed := data.CopyTo(first[:]) == 1 && first[0] == stillCompressed
	size := data.Len()
	if compressed {
		const gzipRatio = 1032 // DEFLATE cannot do better.
		size *= gzipRatio
	}
	c.pool.Decode(size, func() {
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		encoded := buffer.ReadOnlyData()
		if compressed {
			encoded, err = decompress(encoded[1:])
		}
		if message, ok := into.(proto.Message); ok && err == nil {
			_, err = exchange.Footprint(encoded, message.ProtoReflect().Descriptor())
		}
		if err == nil {
			err = c.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, into)
		}
	})
	return err
}

func decompress(compressed []byte) ([]byte, error) {
	reader, err := encoding.GetCompressor(gzip.Name).Decompress(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	if closer, ok := reader.(io.Closer); ok {
		defer closer.Close()
	}
	message, err := io.ReadAll(io.LimitReader(reader, exchange.MaxMessage+1))
	if len(message) > exchange.MaxMessage {
		return nil, fmt.Errorf("the message is larger than %d bytes when decompressed", exchange.MaxMessage)
	}
	return message, err
}

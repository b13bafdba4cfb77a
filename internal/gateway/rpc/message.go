package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/buffers"
)

var errNotOneMessage = status.Error(codes.Internal, "this method takes exactly one message")

var errInflated = fmt.Errorf("the message is larger than %d bytes when decompressed", exchange.MaxMessage)

// tooLarge is not RESOURCE_EXHAUSTED, on which stock clients send a call again.
func tooLarge(size int) error {
	return status.Errorf(codes.InvalidArgument, "the message is %d bytes and the limit is %d", size-prefixBytes, exchange.MaxMessage)
}

// decode unpacks a message that has its prefix, and keeps no part of it. It returns the memory that the result
// takes, unless that stays encoded. It needs no mutex.
//
// A message can grow twice: a thousand times by decompression, and a hundred times by decoding. So both wait for a turn from the pool.
func (c *call) decode(message []byte, into any) (footprint int, err error) {
	compressed := message[0] != 0
	encoded := message[prefixBytes:]
	size := len(encoded)
	if compressed {
		if !c.gzipped || message[0] != 1 {
			return 0, status.Error(codes.Internal, "the message is compressed, and the call does not say how")
		}
		const gzipRatio = 1032 // DEFLATE cannot do better.
		size *= gzipRatio
	}
	c.conn.account.Decode(size, func() {
		if compressed {
			encoded, err = decompress(encoded)
		}
		if typed, ok := into.(proto.Message); ok && err == nil {
			footprint, err = exchange.Footprint(encoded, typed.ProtoReflect().Descriptor())
		}
		if err == nil {
			err = exchange.Unmarshal(encoded, into)
		}
	})
	if errors.Is(err, errInflated) || errors.Is(err, exchange.ErrTooManyValues) {
		return 0, status.Error(codes.InvalidArgument, err.Error())
	} else if err != nil {
		return 0, status.Errorf(codes.Internal, "cannot decode the request: %v", err)
	}
	if typed, ok := into.(proto.Message); ok && c.conn.Vet != nil {
		if err := c.conn.Vet(encoded, typed.ProtoReflect().Descriptor()); err != nil {
			return 0, err
		}
	}
	return footprint, nil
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
		return nil, errInflated
	}
	return message, err
}

// leastMessageBytes is the least that is allocated for a message, so that its capacity also pays for its place in a queue.
const leastMessageBytes = 64

// encode returns a message with its prefix, in a buffer that may be recycled. Replies are never compressed.
func encode(message any) ([]byte, error) {
	fast, ok := message.(exchange.Message)
	if !ok {
		encoded, err := proto.Marshal(message.(proto.Message))
		if err != nil {
			return nil, err
		}
		fast = exchange.Raw(encoded)
	}
	size := fast.SizeVT()
	b := buffers.Get(max(prefixBytes+size, leastMessageBytes))[:prefixBytes+size]
	b[0] = 0
	binary.BigEndian.PutUint32(b[1:], uint32(size))
	_, err := fast.MarshalToSizedBufferVT(b[prefixBytes:])
	return b, err
}

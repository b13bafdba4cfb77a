package exchange

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxValues bounds the values in a request, at all depths. A request whose lists are within
	// their limits has far fewer.
	MaxValues = 1 << 16
	// valueBytes is about what a decoded message takes, which may be two bytes when encoded.
	valueBytes = 128
	// uncountedBytes is the size up to which a message is not worth counting.
	uncountedBytes = 512
)

// ErrTooManyValues reports a request that would take too much memory to decode.
var ErrTooManyValues = fmt.Errorf("the request has more than %d values: send shorter lists", MaxValues)

// Footprint estimates the memory that a message will take once it is decoded, and allocates none.
// It leaves malformed data for the decoder to refuse.
func Footprint(encoded []byte, message protoreflect.MessageDescriptor) (bytes int, err error) {
	if len(encoded) <= uncountedBytes {
		return len(encoded) + 4*valueBytes, nil
	}
	values := countValues(encoded, message, 0)
	if values > MaxValues {
		return 0, ErrTooManyValues
	}
	return len(encoded) + values*valueBytes, nil
}

// countValues adds the values in a message to count. It stops beyond MaxValues.
func countValues(encoded []byte, message protoreflect.MessageDescriptor, count int) int {
	for len(encoded) > 0 && count <= MaxValues {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			// The decoder is more lenient than this parser, and may find a value in every two bytes.
			return count + len(encoded)/2
		}
		count++
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, head := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[head:])
			switch {
			case field.Message() != nil:
				count = countValues(content, field.Message(), count)
			case field.Kind() == protoreflect.Fixed64Kind:
				count += len(content) / 8
			case field.Kind() != protoreflect.StringKind && field.Kind() != protoreflect.BytesKind:
				count += len(content) // These are packed numbers, of at least one byte each.
			}
		}
		encoded = encoded[size:]
	}
	return count
}

// TagOf returns the tag of an encoded item.
func TagOf(item []byte) (tag uint64) {
	for len(item) > 0 {
		number, kind, size := protowire.ConsumeField(item)
		if size < 0 {
			break
		}
		if number == tagField && kind == protowire.VarintType {
			_, _, head := protowire.ConsumeTag(item)
			tag, _ = protowire.ConsumeVarint(item[head:])
		}
		item = item[size:]
	}
	return tag
}

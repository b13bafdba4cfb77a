package record

import "google.golang.org/protobuf/encoding/protowire"

// An Address is what a frequent request names. It is found without decoding the request, and serves only for hints.
type Address struct {
	// Key is that of a job's completion or of a view.
	Key uint64
	// These are those of a publication. They are slices of the request.
	Name, CorrelationKey []byte
}

// PeekAtRequest returns the zero Address for any other request.
func PeekAtRequest(encoded []byte) (a Address) {
	for len(encoded) > 0 {
		number, size, op := firstField(encoded)
		switch number {
		case requestCompleteJob, requestGetView:
			return Address{Key: leadingNumber(op, opKey)}
		case requestPublish:
			_, size, a.Name = firstField(op)
			if number, _, content := firstField(op[size:]); number == publishCorrelationKey {
				a.CorrelationKey = content
			}
			return a
		}
		encoded = encoded[size:]
	}
	return a
}

// PeekAtCommand is PeekAtRequest for the request in a command, and also returns the command's slot.
func PeekAtCommand(encoded []byte) (_ Address, slot uint32) {
	number, size, request := firstField(encoded)
	if number != CommandRequest {
		return Address{}, 0
	}
	return PeekAtRequest(request), uint32(leadingNumber(encoded[size:], commandSlot))
}

// leadingNumber returns zero unless an encoded message begins with some field.
func leadingNumber(encoded []byte, field protowire.Number) uint64 {
	number, kind, size := protowire.ConsumeTag(encoded)
	if number != field || kind != protowire.VarintType {
		return 0
	}
	value, _ := protowire.ConsumeVarint(encoded[size:])
	return value
}

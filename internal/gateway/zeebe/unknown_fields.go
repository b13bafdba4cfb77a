package zeebe

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
)

// harmless has the fields of Camunda's protocol that ask for nothing: operationReference, which is a label for its
// exporters, and the type of a job's result, which follows from the job.
var harmless = map[protoreflect.Name]protowire.Number{
	"Key": 2, "Deletion": 2, "Start": 7, "Modification": 4, "Migration": 3, "Assignment": 4, "Retries": 3, "Lease": 3, "Priority": 3, "JobResult": 4,
}

// refuseUnknownFields refuses a request that sets a field of a newer protocol, which may ask for a guarantee that this
// node would not give. It leaves malformed data to the decoder.
func refuseUnknownFields(encoded []byte, message protoreflect.MessageDescriptor) error {
	if message.ParentFile() != zeebepb.File_zeebe_gateway_proto {
		return nil
	}
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		_, _, head := protowire.ConsumeTag(encoded)
		isZero := size == head+1 && encoded[head] == 0
		switch field := message.Fields().ByNumber(number); {
		case field == nil && !isZero && harmless[message.Name()] != number:
			return rpc.NotImplemented(fmt.Sprintf("field %d of the request's %s, which is newer than Camunda 8.9,", number, message.Name()))
		case field != nil && field.Message() != nil && kind == protowire.BytesType:
			content, _ := protowire.ConsumeBytes(encoded[head:])
			if err := refuseUnknownFields(content, field.Message()); err != nil {
				return err
			}
		}
		encoded = encoded[size:]
	}
	return nil
}

// Package camunda translates to Camunda 8's terms, for the REST and gRPC gateways that serve its
// APIs.
package camunda

// Version is the version of the APIs that are followed. Clients choose their
// features by the versions in the topology, so it is not Millrace's own.
const Version = "8.9.0"

// Object returns a JSON object as it is, and {} for none, which clients could not parse.
func Object(raw []byte) []byte {
	if len(raw) == 0 {
		return []byte("{}")
	}
	return raw
}

// List converts items, and never returns nil, which JSON would show as null.
func List[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, 0, len(items))
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}

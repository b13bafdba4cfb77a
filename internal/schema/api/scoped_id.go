package api

import (
	"cmp"
	"strconv"
)

// ScopedID joins a request id with what its request addresses, for a table that has the ids of many addresses.
func ScopedID(requestID, address string) string { return requestID + "\x00" + address }

// Address returns the process or the definition that the request names.
func (s *SuspendProcess) Address() string {
	return cmp.Or(s.ProcessId, strconv.FormatUint(s.DefinitionKey, 10))
}

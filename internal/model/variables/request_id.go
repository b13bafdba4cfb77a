package variables

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// RequestID names the variable that carries the request id of a client that can set no header.
const RequestID = "millraceRequestId"

// RequestIDIn returns the request id in the JSON of a write's variables, or an empty string. It is for a client, which
// would hide that id behind one of its own.
func RequestIDIn(raw []byte) (id string, _ error) {
	if !bytes.Contains(raw, []byte(RequestID)) {
		return "", nil
	}
	doc, _ := Normalize(raw) // The node explains what is wrong with them.
	if given := Get(doc, RequestID); given != nil && (HasLoneSurrogate(given) || json.Unmarshal(given, &id) != nil) {
		return "", fmt.Errorf("the variable %s must be a string of whole characters", RequestID)
	}
	return id, nil
}

package api

import (
	"fmt"
	"regexp"
)

// ThrownSignalID returns the request id of the signal that an instance throws at a version of its journal.
func ThrownSignalID(instance, version uint64) string { return fmt.Sprintf("~%d.%d", instance, version) }

var thrownSignalID = regexp.MustCompile(`^~[0-9]+\.[0-9]+$`)

// IsThrownSignalID reports whether an id has the form of ThrownSignalID. A client's signal under such an id would
// make the instance's own look like a repeat.
func IsThrownSignalID(id string) bool { return thrownSignalID.MatchString(id) }

package api

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// ThrownSignalID returns the request id of the signal that an instance throws at a version of its journal.
func ThrownSignalID(instance, version uint64) string { return fmt.Sprintf("~%d.%d", instance, version) }

var thrownSignalID = regexp.MustCompile(`^~[0-9]+\.[0-9]+$`)

// IsThrownSignalID reports whether an id has the form of ThrownSignalID. A client's signal under such an id would
// make the instance's own look like a repeat.
func IsThrownSignalID(id string) bool { return thrownSignalID.MatchString(id) }

// ThrowerOf returns the instance in a ThrownSignalID, or zero for any other id.
func ThrowerOf(id string) uint64 {
	if !IsThrownSignalID(id) {
		return 0
	}
	instance, _, _ := strings.Cut(id[1:], ".")
	key, _ := strconv.ParseUint(instance, 10, 64)
	return key
}

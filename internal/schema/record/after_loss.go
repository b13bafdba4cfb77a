package record

import "strconv"

// AfterLoss returns the end of a request id that a node makes up once it knows of an accepted loss. No write that
// was lost then can have had such an id.
func AfterLoss(version uint64) string { return "-after-loss-" + strconv.FormatUint(version, 36) }

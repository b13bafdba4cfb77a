package client

import (
	"encoding/json"
	"time"
)

func convert[From, To any](from []From, f func(From) To) []To {
	if len(from) == 0 {
		return nil
	}
	to := make([]To, len(from))
	for i, item := range from {
		to[i] = f(item)
	}
	return to
}

func signed(keys []uint64) []int64 {
	return convert(keys, func(key uint64) int64 { return int64(key) })
}

// timeOf converts milliseconds since the epoch, and maps zero to the zero time.
func timeOf(millis int64) time.Time {
	if millis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(millis)
}

// object returns {} for no variables, so that json.Unmarshal accepts the result.
func object(raw []byte) json.RawMessage {
	if len(raw) == 0 {
		return json.RawMessage("{}")
	}
	return raw
}

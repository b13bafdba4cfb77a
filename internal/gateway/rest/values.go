package rest

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A Key is sent as a string, since JavaScript's numbers cannot hold one, and is
// accepted as a string or a number.
type Key uint64

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(k), 10), nil }

// UnmarshalJSON takes null and -1, which Camunda's clients send, for no key.
func (k *Key) UnmarshalJSON(data []byte) error {
	text := string(bytes.Trim(data, `"`))
	if text == "null" || text == "-1" || text == "" {
		return nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return notA[Key]()
	}
	*k = Key(n)
	return nil
}

// millis is a duration. It may come as a string, which is how Camunda's
// JavaScript client sends 64-bit integers when it validates its requests.
type millis int64

func (m *millis) UnmarshalJSON(data []byte) error {
	if n, err := strconv.ParseInt(string(data), 10, 64); err == nil {
		*m = millis(n)
	} else if json.Unmarshal(bytes.Trim(data, `"`), (*int64)(m)) != nil {
		return notA[millis]()
	}
	return nil
}

// A Time is RFC 3339 in UTC with milliseconds.
type Time string

func timeOf(unixMilli int64) Time {
	// Package time is several times as fast with this layout as with any other.
	at := time.UnixMilli(unixMilli).UTC()
	text := at.AppendFormat(make([]byte, 0, 32), time.RFC3339)
	ms := at.Nanosecond() / 1e6
	return Time(append(text[:len(text)-len("Z")], '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10), 'Z'))
}

func optionalTime(unixMilli int64) Time {
	if unixMilli == 0 {
		return ""
	}
	return timeOf(unixMilli)
}

// unsupported is a member of Camunda's API that Millrace lacks and must not ignore silently. It
// accepts only the empty values that generated clients send when it is not used.
type unsupported struct{}

func (*unsupported) UnmarshalJSON(data []byte) error {
	if text := string(data); text == "null" || text == "false" || text == `""` || isEmpty(data) {
		return nil
	}
	return notA[unsupported]()
}

// notA returns the one kind of error to which encoding/json adds the member's name.
func notA[T any]() error { return &json.UnmarshalTypeError{Type: reflect.TypeFor[T]()} }

// storedVariables were checked when they came, so they are sent as they are.
type storedVariables struct{ variables.Packed }

func (v storedVariables) appendTo(out []byte) []byte {
	if v.Len() == 0 {
		return append(out, "{}"...)
	}
	return v.AppendJSON(out)
}

// MarshalJSON implements json.Marshaler.
func (v storedVariables) MarshalJSON() ([]byte, error) { return v.appendTo(nil), nil }

func object(raw []byte) json.RawMessage { return camunda.Object(raw) }

func list[From, To any](items []From, convert func(From) To) []To {
	return camunda.List(items, convert)
}

func ids(list []uint64) []uint64 { return append([]uint64{}, list...) }

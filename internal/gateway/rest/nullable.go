package rest

import (
	"reflect"
)

// Camunda's OpenAPI document requires most members of a reply even when they have no value, and clients that
// are generated from it reject a reply that lacks one. These types are sent as null when they are zero.
type (
	NullableKey  Key
	NullableText string
	NullableTime Time
	// Null is a member that Millrace never has a value for.
	Null struct{}
)

var nullableSchemas = map[reflect.Type]dict{
	reflect.TypeFor[NullableKey]():  {"type": []string{"string", "null"}, "pattern": digits["pattern"]},
	reflect.TypeFor[NullableText](): {"type": []string{"string", "null"}},
	reflect.TypeFor[NullableTime](): {"type": []string{"string", "null"}, "format": "date-time"},
	reflect.TypeFor[DueDate]():      {"type": []string{"integer", "string", "null"}},
	reflect.TypeFor[Null]():         {"type": "null"},
}

// MarshalJSON implements json.Marshaler.
func (k NullableKey) MarshalJSON() ([]byte, error) { return nullIfZero(Key(k)) }

// UnmarshalJSON implements json.Unmarshaler.
func (k *NullableKey) UnmarshalJSON(data []byte) error { return (*Key)(k).UnmarshalJSON(data) }

// MarshalJSON implements json.Marshaler.
func (t NullableText) MarshalJSON() ([]byte, error) { return nullIfZero(string(t)) }

// MarshalJSON implements json.Marshaler.
func (t NullableTime) MarshalJSON() ([]byte, error) { return nullIfZero(string(t)) }

// MarshalJSON implements json.Marshaler.
func (Null) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

// UnmarshalJSON takes any value, so that the commands of this release can read the replies of a later one that has filled the member.
func (*Null) UnmarshalJSON([]byte) error { return nil }

func nullIfZero[T comparable](value T) ([]byte, error) {
	if value == *new(T) {
		return []byte("null"), nil
	}
	return encodeOther(nil, reflect.ValueOf(value))
}

func nullableTime(unixMilli int64) NullableTime { return NullableTime(optionalTime(unixMilli)) }

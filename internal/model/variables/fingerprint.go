package variables

import "github.com/cespare/xxhash/v2"

// Seeds that keep "1" apart from 1, and [] from {}.
const (
	stringSeed = iota + 1
	listSeed
	objectSeed
)

// Fingerprint hashes what doc means: neither the order of an object's members
// nor the way a string is escaped matters, since a client that repeats a request
// may serialize it anew. Fingerprints are stored, so this must never change.
func Fingerprint(doc []byte) uint64 {
	if len(doc) == 0 {
		doc = []byte("{}")
	}
	hash, _ := hashValue(doc, 0, 1)
	return hash
}

// hashValue hashes the value at doc[at] and returns the offset just past it.
func hashValue(doc []byte, at, depth int) (hash uint64, end int) {
	if at >= len(doc) || depth > MaxDepth+1 {
		return 0, len(doc)
	}
	switch doc[at] {
	case '"':
		if end := plainEnd(doc, at+1); peek(doc, end) == '"' {
			return mix(stringSeed, xxhash.Sum64(doc[at+1:end])), end + 1
		}
		end = StringEnd(doc, at)
		return mix(stringSeed, xxhash.Sum64(unescape(doc[at+1:max(at+1, end-1)]))), end
	case '[':
		hash = listSeed
		for end = at; hasItem(doc, end, ']'); {
			var item uint64
			item, end = hashValue(doc, end+1, depth+1)
			hash = mix(hash, item)
		}
	case '{':
		for end = at; hasItem(doc, end, '}'); {
			var name, value uint64
			name, end = hashValue(doc, end+1, depth+1)
			value, end = hashValue(doc, end+1, depth+1)
			hash += mix(name, value)
		}
		hash = mix(objectSeed, hash)
	default:
		end = valueEnd(doc, at)
		return xxhash.Sum64(doc[at:end]), end
	}
	return hash, max(end+1, at+2)
}

// hasItem reports whether an item follows the bracket or comma at doc[at].
func hasItem(doc []byte, at int, closer byte) bool {
	return at+1 < len(doc) && doc[at] != closer && doc[at+1] != closer
}

// mix combines two hashes in an order-sensitive way, with SplitMix64's finalizer.
func mix(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 + b
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

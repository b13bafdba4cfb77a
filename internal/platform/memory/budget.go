// Package memory sets a node's memory budget, and accounts for the part of it that clients occupy.
package memory

import (
	"errors"
	"strconv"
	"strings"
)

const (
	// Standard is the budget for which the sizes of the caches were measured. It is half of a machine
	// with one core and 4 GiB.
	Standard Bytes = 2 << 30
	// Least is the smallest budget that has room for the largest requests and frames.
	Least Bytes = 256 << 20
)

// Bytes is an amount of memory. As a flag, it is written like 512MiB or 4GiB.
type Bytes int64

var units = map[string]float64{
	"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40,
}

// Set implements pflag.Value.
func (b *Bytes) Set(text string) error {
	text = strings.TrimSuffix(strings.ToLower(text), "b")
	digits := strings.TrimRight(text, "kmgti")
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	bytes := number * units[text[len(digits):]]
	if valid := err == nil && bytes >= 1 && bytes <= 1<<46; !valid {
		return errors.New("give an amount such as 512MiB or 4GiB")
	}
	*b = Bytes(bytes)
	return nil
}

// Type implements pflag.Value.
func (*Bytes) Type() string { return "size" }

func (b Bytes) String() string {
	if b == 0 || b%(1<<20) != 0 {
		return strconv.FormatInt(int64(b), 10)
	}
	return strconv.FormatInt(int64(b>>20), 10) + "MiB"
}

// Scale turns a size that suits the Standard budget into the one for the budget b.
func (b Bytes) Scale(standard int) int {
	return int(float64(standard) * float64(b) / float64(Standard))
}

// Default returns the budget of a node that has so much memory and so many cores to itself.
//
// It takes half of the memory, and the other half serves its stores as page cache. It takes no more than
// Standard for each core, because a core does no more work with larger caches.
func Default(available Bytes, cores int) Bytes {
	const mebibyte = 1 << 20
	return min(max(available/2/mebibyte*mebibyte, Least), Standard*Bytes(cores))
}

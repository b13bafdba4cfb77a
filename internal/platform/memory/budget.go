// Package memory sets a node's memory budget, and accounts for the part of it that clients occupy.
package memory

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

const (
	// Standard is the budget for which the sizes of the caches were measured. It is half of a machine
	// with 4 GiB.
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

// Default returns the budget of each of some nodes that share this machine or container.
//
// They get half of its memory, and the other half serves their stores as page cache. No node takes
// more than Standard unless it is told to, because it cannot know what else a large machine runs.
func Default(nodes int) Bytes { return share(available(os.DirFS("/")), nodes) }

func share(available Bytes, nodes int) Bytes {
	const mebibyte = 1 << 20
	return min(max(available/2/Bytes(nodes)/mebibyte*mebibyte, Least), Standard)
}

// available returns the machine's memory, or the lowest limit of this process's control group and
// of those above it. root is the file system. Where it says nothing, there is no limit.
func available(root fs.FS) Bytes {
	least := Bytes(math.MaxInt64)
	lowerTo := func(number string, unit int64) {
		if n, err := strconv.ParseInt(strings.TrimSpace(number), 10, 64); err == nil {
			least = min(least, Bytes(n*unit))
		}
	}
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name)
		return string(text)
	}
	for line := range strings.Lines(read("proc/meminfo")) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "MemTotal:" {
			lowerTo(fields[1], 1024)
		}
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		// A line is ID:CONTROLLERS:PATH. Version 2 of control groups names no controllers.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !strings.Contains(fields[1], "memory") {
			continue
		}
		// In a container the path may not exist, because the container's group is mounted as the top.
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			lowerTo(read(path.Join("sys/fs/cgroup", group, "memory.max")), 1)
			lowerTo(read(path.Join("sys/fs/cgroup/memory", group, "memory.limit_in_bytes")), 1)
			if group == "/" {
				break
			}
		}
	}
	return least
}

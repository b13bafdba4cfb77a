// Package machine finds out how many cores and how much memory a process may count on.
package machine

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
)

// unknownMemory stands for the memory of a system that does not say how much it has.
const unknownMemory = 1 << 50

// unlimitedFiles stands for the open files of a system that does not limit them.
const unlimitedFiles = 1 << 30

// A Share is a part of a machine.
type Share struct {
	Cores int
	// Memory is in bytes.
	Memory int64
}

// Own returns this process's share of its machine or container.
//
// A process that is pinned to some of the cores is taken to have neighbours on the others. So it gets the
// same fraction of the memory as of the cores, unless it is alone in a control group that has a limit on memory.
func Own() Share { return own(os.DirFS("/"), runtime.NumCPU()) }

// own reads the file system root, for a process that may run on so many cores.
func own(root fs.FS, allowedCores int) Share {
	system := files{root}
	whole := Share{Cores: allowedCores, Memory: unknownMemory}
	if online := countCores(system.read("sys/devices/system/cpu/online")); online > 0 {
		whole.Cores = online
	}
	for line := range strings.Lines(system.read("proc/meminfo")) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "MemTotal:" {
			kibibytes, _ := strconv.ParseInt(fields[1], 10, 64)
			whole.lowerTo(Share{Memory: kibibytes << 10})
		}
	}
	machineMemory := whole.Memory
	hasOwnLimit := false
	for _, group := range system.controlGroups() {
		whole.lowerTo(Share{Cores: system.quota(group)})
		whole.lowerTo(Share{Cores: countCores(system.read(group, "cpuset.cpus.effective"))})
		whole.lowerTo(Share{Cores: countCores(system.read(group, "cpuset.effective_cpus"))})
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			limit := system.number(group, file)
			whole.lowerTo(Share{Memory: limit})
			hasOwnLimit = hasOwnLimit || limit > 0 && limit < machineMemory && system.hasOneProcess(group)
		}
	}
	cores := min(allowedCores, whole.Cores)
	if hasOwnLimit {
		return Share{Cores: cores, Memory: whole.Memory}
	}
	return Share{Cores: cores, Memory: whole.Memory / int64(whole.Cores) * int64(cores)}
}

// lowerTo applies a limit, in which a figure that is not positive means none.
func (s *Share) lowerTo(limit Share) {
	if limit.Cores > 0 {
		s.Cores = min(s.Cores, limit.Cores)
	}
	if limit.Memory > 0 {
		s.Memory = min(s.Memory, limit.Memory)
	}
}

// files reads the kernel's files. One that is missing reads as empty, or as zero.
type files struct{ root fs.FS }

func (f files) read(name ...string) string {
	text, _ := fs.ReadFile(f.root, path.Join(name...))
	return strings.TrimSpace(string(text))
}

func (f files) number(name ...string) int64 {
	n, _ := strconv.ParseInt(f.read(name...), 10, 64)
	return n
}

// controlGroups returns the folders of the process's control groups, and of all those above them. In a
// container only the top may exist, because the container's group is mounted there.
func (f files) controlGroups() (folders []string) {
	for line := range strings.Lines(f.read("proc/self/cgroup")) {
		// A line is ID:CONTROLLERS:PATH. Version 2 of control groups names no controllers.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			folders = append(folders, path.Join("sys/fs/cgroup", fields[1], group))
			if group == "/" {
				break
			}
		}
	}
	return folders
}

// hasOneProcess counts the processes of a control group and of those below it.
func (f files) hasOneProcess(group string) bool {
	processes := 0
	_ = fs.WalkDir(f.root, group, func(name string, entry fs.DirEntry, err error) error { // What cannot be read has none.
		if err == nil && entry.IsDir() {
			processes += len(strings.Fields(f.read(name, "cgroup.procs")))
		}
		if processes > 1 {
			return fs.SkipAll
		}
		return nil
	})
	return processes == 1
}

// quota returns a control group's limit on CPU time, in whole cores, or zero if it has none.
func (f files) quota(group string) int {
	if cores := f.exactQuota(group); cores > 0 {
		return max(1, int(math.Round(cores)))
	}
	return 0
}

func (f files) exactQuota(group string) float64 {
	limit, period, version2 := strings.Cut(f.read(group, "cpu.max"), " ")
	if !version2 {
		limit = f.read(group, "cpu.cfs_quota_us")
		period = f.read(group, "cpu.cfs_period_us")
	}
	allowed, _ := strconv.ParseFloat(limit, 64)
	every, _ := strconv.ParseFloat(period, 64)
	if allowed <= 0 || every <= 0 {
		return 0
	}
	return allowed / every
}

// countCores counts a list such as 0-7,12.
func countCores(list string) (cores int) {
	for span := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, _ := strconv.Atoi(from)
		if last, err := strconv.Atoi(to); err == nil {
			cores += last - first + 1
		}
	}
	return cores
}

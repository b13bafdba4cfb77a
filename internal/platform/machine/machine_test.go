package machine

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestAShareFollowsPinningAndControlGroups(t *testing.T) {
	const gibibyte = 1 << 30
	for name, test := range map[string]struct {
		files   map[string]string
		allowed int
		want    Share
	}{
		"the whole machine":  {nil, 16, Share{16, 64 * gibibyte}},
		"pinned to one core": {nil, 1, Share{1, 4 * gibibyte}},
		"limits further up": {map[string]string{
			"proc/self/cgroup":                  "0::/pod/node\n",
			"sys/fs/cgroup/pod/node/memory.max": "max\n", "sys/fs/cgroup/pod/memory.max": "34359738368\n",
			"sys/fs/cgroup/pod/node/cpu.max": "max 100000\n", "sys/fs/cgroup/pod/cpu.max": "200000 100000\n",
		}, 16, Share{2, 32 * gibibyte}},
		"a fraction of a core": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "25000 100000\n", "sys/fs/cgroup/memory.max": "1073741824\n",
		}, 16, Share{1, gibibyte}},
		"pinned within a container's cores": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpuset.cpus.effective": "0-2,8\n", "sys/fs/cgroup/memory.max": "8589934592\n",
		}, 2, Share{2, 4 * gibibyte}},
		"pinned, and alone under its limit": {map[string]string{
			"proc/self/cgroup": "0::/unit\n", "sys/fs/cgroup/unit/cgroup.procs": "7\n", "sys/fs/cgroup/unit/memory.max": "4294967296\n",
		}, 2, Share{2, 4 * gibibyte}},
		"pinned, and alone in a group whose parent has a limit and another process": {map[string]string{
			"proc/self/cgroup": "0::/slice/a\n", "sys/fs/cgroup/slice/memory.max": "17179869184\n",
			"sys/fs/cgroup/slice/a/cgroup.procs": "7\n", "sys/fs/cgroup/slice/b/cgroup.procs": "8\n",
		}, 2, Share{2, 2 * gibibyte}},
		"pinned, and alone without a limit": {map[string]string{
			"proc/self/cgroup": "0::/unit\n", "sys/fs/cgroup/unit/cgroup.procs": "7\n", "sys/fs/cgroup/unit/memory.limit_in_bytes": "9223372036854771712\n",
		}, 2, Share{2, 8 * gibibyte}},
		"a limit from which it is throttled": {map[string]string{
			"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "4294967296\n", "sys/fs/cgroup/memory.high": "1073741824\n",
		}, 16, Share{16, gibibyte}},
		"a container with version 1": {map[string]string{
			"proc/self/cgroup":                           "5:cpu,cpuacct:/docker/abc\n4:memory:/docker/abc\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "2147483648\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us": "400000\n", "sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us": "100000\n",
		}, 16, Share{4, 2 * gibibyte}},
	} {
		root := fstest.MapFS{
			"proc/meminfo":                  {Data: []byte("MemTotal:       67108864 kB\nMemFree: 1 kB\n")},
			"sys/devices/system/cpu/online": {Data: []byte("0-15\n")},
		}
		for path, text := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		require.Equal(t, test.want, own(root, test.allowed), name)
	}
	require.Equal(t, Share{8, unknownMemory}, own(fstest.MapFS{}, 8), "a system that says nothing")
}

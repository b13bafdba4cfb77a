package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/machine"
)

func TestCoresAndMemoryFollowTheMachineUnlessFlagsSetThem(t *testing.T) {
	const gibibyte = 1 << 30
	server := machine.Share{Cores: 8, Memory: 32 * gibibyte}
	smallContainer := machine.Share{Cores: 64, Memory: 4 * gibibyte}
	for name, test := range map[string]struct {
		own         machine.Share
		flags, want Config
	}{
		"a server":                         {server, Config{}, Config{Cores: 8, Memory: 16 * gibibyte}},
		"a part of it":                     {server, Config{Cores: 2}, Config{Cores: 2, Memory: 4 * gibibyte}},
		"both flags":                       {server, Config{Cores: 8, Memory: gibibyte}, Config{Cores: 8, Memory: gibibyte}},
		"a container on a large host":      {smallContainer, Config{}, Config{Cores: 4, Memory: 2 * gibibyte}},
		"one that knows its CPU's request": {smallContainer, Config{Cores: 1}, Config{Cores: 1, Memory: 2 * gibibyte}},
	} {
		test.flags.fitTo(test.own)
		require.Equal(t, test.want, test.flags, name)
	}
}

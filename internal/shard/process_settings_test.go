package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestEmptyProcessSettingsKeepTheirVersionAndLeaveNoRow(t *testing.T) {
	c := newCluster(t)
	for n, suspended := range [][]uint64{nil, {7}, nil, nil, {8}, nil} {
		version := uint64(100 + n)
		c.everywhere(&record.Command{StartEvents: &record.StartEvents{
			CatalogVersion: version, ProcessSettings: &record.ProcessSettings{Version: version, Suspended: suspended},
		}})
		for _, r := range c.shards {
			for range 2 {
				require.Equal(t, version, r.ProcessSettings().GetVersion())
				require.Equal(t, suspended, r.ProcessSettings().GetSuspended())
				r.restart()
			}
		}
	}
	c.mustLeaveNothing()
}

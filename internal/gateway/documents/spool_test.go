package documents

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

// A fixedDisk has a reserve of 1000 bytes.
type fixedDisk struct {
	vfs.FS
	free uint64
}

func (d *fixedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10_000, AvailBytes: d.free}, nil
}

func TestAnUploadLeavesTheDisksReserveAndWhatCopiesHaveClaimed(t *testing.T) {
	s := new(cluster).node(t, t.TempDir())
	disk := &fixedDisk{free: 5000}
	account := folder.NewAccount(disk, "")
	s.SpoolWithin(account)
	upload := func() *api.Response {
		spool := s.newSpool("")
		defer spool.Close()
		_, refusal, _ := spool.Add(strings.NewReader(strings.Repeat("x", 100)))
		return refusal
	}
	claim, err := account.Claim(4000, folder.BeyondReserve)
	require.NoError(t, err)
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, upload().GetCode())
	claim.Release()
	require.Nil(t, upload())
	disk.free = 1050
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, upload().GetCode())
}

func TestNoTenantTakesAllTheRoomForUploads(t *testing.T) {
	s := new(cluster).node(t, t.TempDir())
	var open []*Spool
	fill := func(tenant string) (files int) {
		for ; ; files++ {
			spool := s.newSpool(tenant)
			open = append(open, spool)
			if _, refusal, _ := spool.Add(strings.NewReader(strings.Repeat("x", int(s.MaxBytes)))); refusal != nil {
				require.Equal(t, api.Code_RESOURCE_EXHAUSTED, refusal.Code)
				return files
			}
		}
	}
	require.Equal(t, filesPerNode/2, fill(""))
	require.Zero(t, fill(api.DefaultTenant))
	require.Equal(t, filesPerNode/4, fill("acme"))
	for _, spool := range open {
		spool.Close()
	}
	require.Zero(t, s.spooled.total)
	require.Empty(t, s.spooled.byTenant)
}

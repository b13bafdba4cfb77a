package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestVerdicts(t *testing.T) {
	const cluster, other, disk = 7, 8, 99
	blank := new(catalog.Map)
	alone := blank.With(catalog.Found(cluster, []*record.Member{{PeerAddress: "a", Cores: 1, FirstDisk: disk}}))
	own := []memberFolder{{cluster, 1}}
	peers := []string{"b", "c"}
	note := &membershipNote{Peers: peers}
	restoredNote := &membershipNote{Peers: peers, Backup: "monday"}
	latestNote := &membershipNote{Peers: peers, Backup: "monday", RestoreFlags: "latest"}
	wiped := Verdict{Wiped: true, FormerPeers: peers}
	grownTo := func(members int, lastGroup uint64) externalNote {
		return externalNote{Cluster: cluster, Members: members, LastGroup: lastGroup}
	}

	for name, c := range map[string]struct {
		evidence evidence
		want     Verdict
	}{
		"a new node":             {evidence{catalog: blank, firstDisk: disk}, Verdict{}},
		"a member in good order": {evidence{catalog: alone, address: "a", node: 1, folders: own, external: grownTo(1, alone.LastGroup), lastLoggedGroup: alone.LastGroup}, Verdict{DataOf: []uint64{cluster}}},

		"wiped, with its marks":                   {evidence{catalog: blank, membership: note}, wiped},
		"wiped, with a damaged note":              {evidence{catalog: blank, membership: new(membershipNote)}, Verdict{Wiped: true}},
		"wiped and rebooted, beside survivors":    {evidence{catalog: blank, external: grownTo(3, 4), survivors: peers}, wiped},
		"wiped and rebooted, with all the others": {evidence{catalog: blank, external: grownTo(3, 4)}, Verdict{}},
		"wiped, with both notes":                  {evidence{catalog: blank, membership: note, survivors: []string{"d"}}, wiped},
		"without its cache, but with its log":     {evidence{catalog: blank, address: "a", folders: own}, Verdict{DataOf: []uint64{cluster}}},
		"with a note and a cache":                 {evidence{catalog: alone, membership: note}, Verdict{}},

		"wiped, and told to restore":                       {evidence{catalog: blank, membership: note, restores: "monday"}, Verdict{}},
		"wiped, and told to restore another backup":        {evidence{catalog: blank, membership: restoredNote, restores: "tuesday"}, Verdict{}},
		"wiped, and still told to restore its origin":      {evidence{catalog: blank, membership: restoredNote, restores: "monday"}, wiped},
		"wiped, and no longer told to restore its origin":  {evidence{catalog: blank, membership: restoredNote}, wiped},
		"wiped, with flags that choose a later backup now": {evidence{catalog: blank, membership: latestNote, restores: "tuesday", restoreFlags: "latest"}, wiped},
		"wiped, with other flags":                          {evidence{catalog: blank, membership: latestNote, restores: "tuesday", restoreFlags: "noon"}, Verdict{}},
		"rebooted too, and still told to restore":          {evidence{catalog: blank, external: externalNote{Backup: "monday"}, survivors: peers, restores: "monday"}, wiped},

		"on the founder's disk":          {evidence{catalog: alone, node: 1, firstDisk: disk}, Verdict{FirstDisk: true}},
		"on another blank disk":          {evidence{catalog: alone, node: 1, firstDisk: disk + 1}, Verdict{}},
		"on a disk that has been in use": {evidence{catalog: alone, node: 2}, Verdict{}},

		"with a cache behind its marks": {evidence{catalog: alone, cacheCutShort: true}, Verdict{CutShort: true}},
		"with a cache behind its log":   {evidence{catalog: alone, lastLoggedGroup: alone.LastGroup + 1}, Verdict{CutShort: true}},

		"on a disk from before others joined":  {evidence{catalog: alone, external: grownTo(3, alone.LastGroup)}, Verdict{Outgrown: true}},
		"on a disk from before a move":         {evidence{catalog: alone.With(&record.Change{Members: []*record.Member{{Id: 2, PeerAddress: "b", Cores: 1}}}), external: grownTo(2, alone.LastGroup+1)}, Verdict{Outgrown: true}},
		"on an older disk of a cluster of one": {evidence{catalog: alone, external: grownTo(1, alone.LastGroup+1)}, Verdict{}},
		"with the note of another cluster":     {evidence{catalog: alone, external: externalNote{Cluster: other, Members: 3}}, Verdict{}},

		"at another address":          {evidence{catalog: alone, address: "z", folders: own}, Verdict{DataOf: []uint64{cluster}, FormerAddresses: []string{"a"}}},
		"with another cluster's data": {evidence{catalog: alone, address: "z", folders: []memberFolder{{other, 1}}}, Verdict{DataOf: []uint64{other}}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, judge(c.evidence)) })
	}
}

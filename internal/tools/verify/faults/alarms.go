package faults

import (
	"bytes"
	"fmt"
	"os"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// alarms are what a node logs only because of a bug. It survives most of them, and a replica halts only after one.
// The runtime's two also show a crash that a fault's kill or stop has covered.
var alarms = []string{
	"\npanic: ", "\nfatal error: ", "an HTTP handler panicked", "a gRPC handler panicked",
	replica.PanicMessage, replica.DifferenceMessage, bookkeeping.Message,
}

// recordAlarms counts each kind of alarm in a node's log as that node ending by itself.
func (in *Injector) recordAlarms() {
	for _, n := range in.Cluster.Nodes {
		log, _ := os.ReadFile(n.LogFile) // A node that never started has none.
		for _, alarm := range alarms {
			if at := bytes.Index(log, []byte(alarm)); at >= 0 {
				now := record.Now().UTC()
				in.log.Write(record.Entry{Fault: &record.Fault{
					From: now, Until: now, Kind: record.Exit, Nodes: []string{n.HTTP}, Effect: fmt.Sprintf("earlier in the run, %.500s", log[at:]),
				}})
			}
		}
	}
}

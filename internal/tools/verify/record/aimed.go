package record

// A Probe is one answer of a node's /readyz. Its Detail is the reason that the node gave for not being ready.
type Probe struct{ Exchange }

// A DefinitionSearch is a successful search for the definitions of one process.
type DefinitionSearch struct {
	Exchange
	Process string
	// Version is the highest version found, or zero if there was none.
	Version  int
	Position string `json:",omitempty"`
	Missing  []int  `json:",omitempty"`
}

// Remedy is what an operator does about a shard that waits.
type Remedy string

// The remedies.
const (
	// PutDiskBack gives a node the data folder that it had before its disk went bad.
	PutDiskBack Remedy = "put-disk-back"
	// Recover runs `millrace recover --accept-data-loss`.
	Recover Remedy = "recover"
)

// An Intervention is the harness acting as the operator, after two disks of a shard went bad
// and the cluster did not become ready by itself.
type Intervention struct {
	At     Time
	Remedy Remedy
	Nodes  []string
	// LastResort marks a Recover that was needed although every disk had been put back.
	LastResort bool `json:",omitempty"`
	// Output is what the command printed.
	Output string `json:",omitempty"`
}

package record

// ClusterVersion is the newest set of rules for applying the log that this build knows. Raise it
// for any change after which a replica would get other rows from the same entries, or would log,
// store or send something that the previous build cannot read.
//
// Keep the old rules for lower numbers. A shard follows Shard.ClusterVersion, and a node checks its
// catalog's version before it takes a new kind of request. docs/upgrades.md says how a cluster gets
// from one number to the next.
const ClusterVersion = 1

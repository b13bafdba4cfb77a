package record

// ClusterVersion numbers what this build can do with a log. Raise it for any change after which
// a replica would get other rows from the same entries, or would log, store or send what
// the build before cannot read. Keep the old way for lower numbers: a shard goes by
// Shard.Behaviour, and a node, before it takes a new kind of request, by its catalog's.
//
// docs/upgrades.md says how a cluster gets from one number to the next.
const ClusterVersion = 1

package shardhost

// noteLossReported lets a survey see how far the shard is with the repair of accepted losses.
func (l *leaderState) noteLossReported(version uint64) {
	if version == l.lossReported {
		return
	}
	l.lossReported = version
	if version == 0 {
		l.counters.lossesReported.Delete(l.ID)
	} else {
		l.counters.lossesReported.Store(l.ID, version)
	}
}

// LossReported is shard.Shard.LossReported for a shard that is led here.
func (c *Counters) LossReported(shard uint64) uint64 {
	stored, _ := c.lossesReported.Load(shard)
	version, _ := stored.(uint64)
	return version
}

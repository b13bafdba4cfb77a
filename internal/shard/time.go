package shard

// Time returns the latest timestamp that the shard has applied, in Unix milliseconds. It never goes back.
func (s *Shard) Time() int64 { return s.meta.Now }

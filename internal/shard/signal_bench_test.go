package shard

import (
	"fmt"
	"testing"
)

// One operation is a broadcast on one shard, whose subscribers each come back to wait.
func BenchmarkBroadcast(b *testing.B) {
	for _, subscribers := range []int{3, 20_000} {
		b.Run(fmt.Sprint(subscribers), func(b *testing.B) {
			c := newCluster(b)
			c.deploy("p", "hear: intermediateCatchEvent; signal s1\nstart -> hear -> hear")
			c.startMany("p", subscribers)
			for n := 0; b.Loop(); n++ {
				c.now += int64(subscribers)
				c.must(fmt.Sprint("g", n), "", broadcast("s1", nil))
				for c.shards[0].Pending().Delivering {
					c.commit(c.shards[0], work(0, 512, 0))
				}
				if n%(20_000/subscribers) == 0 {
					c.shards[0].checkpoint()
				}
			}
		})
	}
}

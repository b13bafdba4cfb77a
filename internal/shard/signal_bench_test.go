package shard

import (
	"fmt"
	"testing"
)

// One operation is a broadcast on one shard, whose subscribers each come back to wait.
func BenchmarkBroadcast(b *testing.B) {
	const hears = "hear: intermediateCatchEvent; signal s1\nstart -> hear -> hear\n"
	const farTimer = "late: eventSubProcess\n  due: startEvent; duration P300D\n"
	for _, load := range []struct {
		name, sketch string
		subscribers  int
	}{
		{"3", hears, 3},
		{"20000", hears, 20_000},
		{"20000 with a timer", hears + farTimer, 20_000},
		{"20000 with a timer and a child", hears + "child: callActivity; call child\nstart -> child\n" + farTimer, 20_000},
	} {
		subscribers := load.subscribers
		b.Run(load.name, func(b *testing.B) {
			c := newCluster(b)
			c.deploy("child", "work: serviceTask; job work\nstart -> work")
			c.deploy("p", load.sketch)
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

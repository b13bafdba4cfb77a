package loop

import "time"

// Design is the one that all nodes of an experiment use now.
func Design() int64 { return time.Now().Unix() / 30 % 5 }

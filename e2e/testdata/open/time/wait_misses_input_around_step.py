"""A wait behind a timer gets what was sent after the timer's duration had passed.

All clocks are set back by 20 s, and then left alone. Instances sleep for 4 s, and wait for a signal or a message without a time to live.
Both are sent 4.3 s after the last start was acknowledged. CONTROL=1 leaves the clocks alone.
"""
from lib import *

step = 0 if CONTROL else setting("STEP", -20.0)
c = Cluster(nodes=3)
c.install(signal_named("open"), message_named("m"), process("signalled", chain(start("s1"), timer("t1", "PT4S"), signal_catch("c1", "open"), end("e1"))),
          process("told", chain(start("s2"), timer("t2", "PT4S"), message_catch("c2", "m"), end("e2"))))
c.set_clock(step, *range(c.n))
time.sleep(8)
boxes = [fresh() for _ in range(6)]
keys = parallel(12, lambda i: c.begin("signalled") if i < 6 else c.begin("told", {"key": boxes[i - 6]}))
time.sleep(4.3)
parallel(7, lambda i: c.broadcast("open") if i == 6 else c.publish("m", boxes[i], 0))
until(lambda: all(c.journal(k, "TIMER_FIRED") for k in keys), 70, 0.5) or cannot_judge("the timers have not fired")
time.sleep(4)
missed = [sum(c.instance(k)["state"] != "COMPLETED" for k in group) for group in (keys[:6], keys[6:])]
verdict(any(missed), f"{missed[0]} of 6 instances missed a signal, and {missed[1]} of 6 a message, that was sent over 4.3 s after a timer of 4 s was set")

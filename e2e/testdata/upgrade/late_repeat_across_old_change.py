"""An id is remembered for as long as its instances, and version 3 finds it across a change of the webhook.
So no time may end the upgrade's wait after such a change."""
from renamings import *

c = LongRenamed()
c.install()
assert until(40, lambda: c.has_logged(WAITS) or c.has_logged(HANDS_OVER)) and c.ready(40)
if c.has_logged(HANDS_OVER):
    stop(c.connectors)
    connect(c)
    verdict(True, f"the switch did not wait, and repeats have acted again for {c.doubled()}")
assert c.has_logged("the deployment of version 2 of process message") and c.has_logged("does not end by itself")
assert not c.doubled() and not c.has_logged(HANDS_OVER)

os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"
c.install()
assert until(40, lambda: c.has_logged(HANDS_OVER)) and c.ready(40)
verdict(False, "the switch waited for the operator's word, and the repeats did nothing")

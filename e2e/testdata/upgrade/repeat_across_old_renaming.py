"""The upgrade must wait after a renaming, name it, and recognise the repeat of an earlier call meanwhile. An operator can make it go on."""
from renamings import *

c = Renamed()
assert c.call_both(c.second) == (1, [])
c.install()
assert until(60, lambda: c.has_logged(WAITS) or c.has_logged(HANDS_OVER)) and c.ready(40)
outcome = c.call_both(c.second)
if outcome != (1, []):
    verdict(True, "one call has started %d instances, and a second waiting instance has taken %s" % outcome)
assert c.has_logged("the deployment of version 2 of process") and not c.has_logged(HANDS_OVER)
assert c.must("GET", "/api/v1/cluster")["clusterVersion"] == 3

os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"
c.install()
assert until(40, lambda: c.has_logged(HANDS_OVER)) and c.ready(40)
stop(c.connectors)
connect(c)
assert c.call_both(c.second, 2) == (2, [2])
verdict(False, "the switch waited, and the repeats did nothing")

"""An earlier release's backup from just after a renaming must be restored only if an operator accepts repeats."""
from renamings import *

backups = tempfile.TemporaryDirectory()
c = Renamed("--backup-dir", backups.name)
c.back_up()
stop(c.connectors)

c.restore(backups.name)
if c.ready(40):
    connect(c)
    verdict(True, "it was restored, and then one call has started %d instances, and a second waiting instance has taken %s" % c.call_both(c.second))
assert c.has_logged("is from after the deployment of version 2 of process"), c.log(0)[-1500:]
c.restore(backups.name, "--accept-old-repeats")
assert c.ready(40), c.log(0)[-1500:]
connect(c)
assert c.call_both(c.second, 2) == (2, [2])
verdict(False, "the restore needed the operator's word")

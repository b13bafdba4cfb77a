"""An earlier release's backup from after a change of a webhook must be restored only if an operator accepts repeats, however old the change."""
from renamings import *

backups = tempfile.TemporaryDirectory()
c = LongRenamed("--backup-dir", backups.name)
c.back_up()
stop(c.connectors)

c.restore(backups.name)
if c.ready(40):
    connect(c)
    verdict(True, f"it was restored, and then repeats have acted again for {c.doubled()}")
assert c.has_logged("is from after the deployment of version 2 of process message"), c.log(0)[-1500:]
verdict(False, "the restore was refused")

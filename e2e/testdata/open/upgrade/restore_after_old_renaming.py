"""An earlier release's backup from just after a renaming must be restored only if an operator accepts repeats."""
from renamings import *

backups = tempfile.TemporaryDirectory()
c = Renamed("--backup-dir", backups.name)
subprocess.run([rig.BIN, "backup"], env={**os.environ, "MILLRACE_ADDRESS": f"127.0.0.1:{c.http(0)}"}, check=True)
stop(c.connectors)


def restore(*flags: str) -> None:
    c.stop()
    for folder in *range(c.n), "marks":
        shutil.rmtree(f"{c.dir}/{folder}", ignore_errors=True)
    c.flags = ["--cores", "1", "--restore", backups.name, "--state-dir", tempfile.mkdtemp(dir=c.dir), *flags]
    c.install()


restore()
if c.ready(40):
    connect(c)
    verdict(True, "it was restored, and then one call has started %d instances, and a second waiting instance has taken %s" % c.call_both(c.second))
assert c.has_logged("is from soon after the deployment of version 2 of process"), c.log(0)[-1500:]
restore("--accept-old-repeats")
assert c.ready(40), c.log(0)[-1500:]
connect(c)
assert c.call_both(c.second, 2) == (2, [2])
verdict(False, "the restore needed the operator's word")

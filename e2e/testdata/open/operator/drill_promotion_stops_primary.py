"""A promotion is rehearsed on a copy of the backup, in the primary's network. The live primary's own backups have no claim, and it must go on.
The control is the release, whose promoted cluster sends no frames."""
from more import *
binary = release(4) if CONTROL else NEW
primary = Cluster("primary", "--backup-dir", ROOT + "/live", "--backup-every", "1s", nodes=1, binary=binary)
primary.deploy(model(process("p", chain(start(), job("work"), end()))))
primary.start("p")
until(30, lambda: cli("backup", "verify", ROOT + "/live", binary=binary)[0] == 0, 1)
primary.procs[0].send_signal(signal.SIGSTOP), shutil.copytree(ROOT + "/live", ROOT + "/copy"), primary.procs[0].send_signal(signal.SIGCONT)
restored = Cluster("restored", "--restore", ROOT + "/copy", nodes=1, binary=binary)
time.sleep(3)
say("beside a restored copy, the primary runs:", bool(primary.alive())), restored.stop()
drill = Cluster("drill", "--standby-of", ROOT + "/copy", nodes=1, binary=binary, begin=False)
drill.up(0)
until(40, lambda: "has the writes" in drill.cli("promote", binary=binary)[1], 1) or give_up("no standby")
say(drill.cli("promote", binary=binary))
say(drill.cli("promote", "--accept-data-loss", binary=binary))
stopped = until(8, lambda: not primary.alive())
if stopped:
    drill.stop(), os.remove(primary.dir + "/data0/SUPERSEDED"), primary.up(0), primary.must_be_ready(), say("the manual's way back works:", primary.start("p"))
verdict(stopped, "the live primary " + ("has stopped: " + primary.log(0)[-400:] if stopped else "goes on"))

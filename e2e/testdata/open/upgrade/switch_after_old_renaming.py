"""After a renaming, the upgrade must go on by itself once the ids of earlier calls have run out, and no sooner.
That takes 25 s, by a clock that may be a little off this one."""
from renamings import *

c = Renamed("--dedup-window", "15s", messageTtl="PT10S")
c.install()
assert until(70, lambda: c.has_logged(HANDS_OVER))
waited = time.time() - c.renamed_at
assert c.ready(40)
verdict(waited < 23, f"the switch came {waited:.1f} s after the renaming")

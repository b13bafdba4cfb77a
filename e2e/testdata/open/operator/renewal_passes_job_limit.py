"""maxActive is 1. A lease lapses, another job goes out, and the first worker renews. In the control, it renews in time."""
from more import *

c = Cluster("c", nodes=1)
c.deploy(model(process("p", chain(start(), job("work"), end()))))
c.cli("job-limits", "set", "work", "--max-active", 1)
c.start("p")
[first] = until(30, lambda: c.jobs("work", most=1, lease=2000))
def update(job, **changes): return c.ask("PATCH", f"/v2/jobs/{job['jobKey']}", {"changeset": changes})[0]
if CONTROL:
    status = update(first, timeout=60000)
other = c.start("p")
[urgent] = until(30, lambda: c.must("POST", "/v2/jobs/search", {"filter": {"processInstanceKey": other}})["items"])
update(urgent, priority=9)
leased = until(10, lambda: c.jobs("work", most=1, lease=60000))
if not CONTROL:
    status = update(first, timeout=60000)
verdict(status == 204 and [j["jobKey"] for j in leased] == [urgent["jobKey"]], f"the renewal got {status}, and the worker of another job holds {len(leased)}")

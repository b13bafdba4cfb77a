#!/usr/bin/env python3
"""Two tokens with different names and the role write (or ROLE) send the same requests under the same ids.

CONTROL=1 gives both the role write:p instead.
"""
import traceback
from rig import *

ROLE, tokens = "write:p" if setting("CONTROL", 0) else setting("ROLE", "write"), {}


def prepare(c):
    for name, role in ("ops", "admin"), ("ada", ROLE), ("bob", ROLE):
        tokens[name] = subprocess.run([BIN, "token", name, "--role", role, "--tokens", c.dir + "/tokens"], capture_output=True, text=True, check=True).stdout.split()[0]
    c.token = tokens["ops"]
    c.flags += ["--tokens", c.dir + "/tokens", "--state-dir", c.dir + "/state"]


def main():
    c = Cluster("--cores", "1", prepare=prepare)
    c.deploy(model(process("p", chain(start(), job("j")))))
    send = lambda who, id, path, body=None: c.post("/v2/process-instances" + path, body, token=tokens[who], headers={"Idempotency-Key": id})
    first, second = (send(who, "order-17", "", {"processDefinitionId": "p"}) for who in ("ada", "bob"))
    key = first[1]["processInstanceKey"]
    assert send("ada", "suspend-" + key, f"/{key}/suspension")[0] == send("ada", "resume-" + key, f"/{key}/resumption")[0] == 204
    status = send("bob", "suspend-" + key, f"/{key}/suspension")[0]
    state = c.get("/api/v1/instances/" + key)[1]["state"]
    return second == first or status == 204 and state == "ACTIVE", (
        f"bob's start got {second[0]}{', with the answer to ada' * (second == first)}; his suspension got {status}, and the instance is {state}")


try:
    result = main()
except Exception:
    traceback.print_exc()
    sys.exit(2)
verdict(*result)

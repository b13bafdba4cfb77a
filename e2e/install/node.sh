# What the tests of the installations share. They run as root, from the top of the repository.

# await runs a command until it succeeds, for at most two minutes.
await() {
  for _ in $(seq 240); do
    "$@" >/dev/null 2>&1 && return
    sleep 0.5
  done
  "$@"
}

# exercise starts an instance, restarts the node with the command that it is given, and then demands the
# instance and a backup. The caller defines the function `client`, which runs a command against the node.
exercise() {
  await client init
  await client status
  client deploy examples/models/shipment.bpmn
  client start shipment --business-id S-1 --variables '{"port": "Oslo", "hold": "PT1H", "returnWindow": "PT1H"}'
  "$@"
  await client instances --business-id S-1
  client instances --business-id S-1 | grep 'ACTIVE.*S-1'
  client backup
}

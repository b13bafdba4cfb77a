# Four regressions of the connectors

An independent check of the connectors found them. None is in 41c8fb7b.

- **adjacent-variable-unescaped.** In the URL `=base + id`, `id` was not escaped: both divisions gave the whole text to one
  part, and so agreed. A URL that begins with two computed parts is now divided by the variables. If those have changed
  since, the job fails. Test: `TestTheVariablesSayWhereTheFirstOfTwoEndsInAURL`.
- **webhook-repeat-not-renewed.** A repeated call did not renew its expired message. Only Kafka's order needs `NoRenewal`,
  so only records set it. Test: `TestARepeatedCallRenewsItsExpiredMessage`.
- **webhook-repeat-loses-key.** A start that was repeated after a deployment got no key, since the pinned version counts as
  content. Only records pin it now, so a call that races with a deployment may start the newer version.
  Test: `TestARepeatedStartGetsItsKeyAfterANewVersion`.
- **unreadable-model-stops-connect.** One model that the token could list but not read failed every read of the deployments.
  A file that is not found now has no connectors, and is asked for again, which costs one request for each such version
  every five seconds. Test: `TestAHiddenModelStopsNoOtherAndIsAskedForAgain`.

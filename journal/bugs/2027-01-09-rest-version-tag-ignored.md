# A REST start ignored a version tag

**Found by** trying the [leads on security](../runs/2027-01-09-leads-on-security.md).

**How it showed.** A start with a tag that no version has got 200, and ran the latest version.

**Cause.** Unknown members are passed over.

**Fix.** `versionTag` and `processDefinitionVersionTag` are refused unless empty. Camunda's public documents do not yet name the member, so both likely names are.

**Test.** `TestMembersThatAskForUniquenessOrFencingAreRefused`.

**Cost.** Such a start gets 400.

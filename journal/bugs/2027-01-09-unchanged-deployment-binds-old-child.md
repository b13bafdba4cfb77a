# unchanged-deployment-binds-old-child: unchanged files were not bound together

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** After a mended child had been deployed alone, deploying it with its parent changed nothing, and the parent's call with the binding `deployment` went on starting the old child.

**Cause.** Each file was compared with its own latest version, whichever deployment that came from.

**Fix.** A deployment also counts as changed if one of its processes has that binding, and came with other files last time. Processes without it still get no new version.

**Test.** `TestFilesThatAreBoundTogetherForTheFirstTimeGetNewVersions` and `TestADescriptionSaysWhetherItsProcessIsBoundToItsDeployment`.

**Cost.** One more field in a process's description.

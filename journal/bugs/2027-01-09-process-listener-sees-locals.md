# process-listener-sees-locals: a process's listener read the last element's scope

**Found by.** The independent check of the interpreter at `41c8fb7b`.

**How it showed.** A process's `end` listener got the last element's local `status` in place of the instance's.

**Cause.** Its job runs on that element's token, and read from there.

**Fix.** Its job and its expressions read from the instance.

**Test.** `TestScenarios/process_end_listeners` in `internal/process`.

**Cost.** None.

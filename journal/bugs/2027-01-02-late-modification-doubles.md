# A modification that came too late added a token where it was to move one

**How it showed.** An operator moved an instance from `pack` to `send` just as `pack` completed. The request was acknowledged, and `send` ran twice. The console read the instance first, which only made that less likely, and the command line did not.

**Cause.** Terminating an element by its id did nothing if the element was not active, and the activation still took place. The same held for an element that only waited for its `canceling` listeners.

**Fix.** The engine refuses a modification that activates something, unless all that it is to terminate is active and not yet being terminated. The console's own read is gone.

**Test.** The scenario `late_modification` in `internal/process`, and "nor is one that moves on while the modification is on its way" in `console/test/slips.spec.ts`. Both fail without the fix.

**Cost.** A request can no longer list several elements in order to terminate whichever is active, and also activate one. It must name those that are active.

**Review.** An independent review moved a token whose result had been acknowledged but postponed, also in a multi-instance activity and with listeners. The target ran once each time.

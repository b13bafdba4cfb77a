"""As old_backlog_ends_differently, but the first release takes a snapshot, which has no time for the token that the first message has moved."""
import runpy

runpy.run_module("old_suspension_misses_message", {"IS_FOLLOWED": True, "HAS_SNAPSHOT": True})

"""As old_event_subprocess_dropped, but the first release takes a snapshot of the instance after the event subprocess."""
import runpy

runpy.run_module("old_event_subprocess_dropped", {"HAS_SNAPSHOT": True})

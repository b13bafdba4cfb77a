"""As old_event_subprocess_dropped, but the first release migrates the instance after the event subprocess."""
import runpy

runpy.run_module("old_event_subprocess_dropped", {"IS_MIGRATED_BEFORE": True})

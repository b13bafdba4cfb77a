"""As old_suspension_misses_message, but the suspended instance gets another input after the two messages."""
import runpy

runpy.run_module("old_suspension_misses_message", {"IS_FOLLOWED": True})

"""As old_subprocess_lacks_variables, but the first release takes a snapshot of the instance after the subprocess."""
import runpy

runpy.run_module("old_subprocess_lacks_variables", {"HAS_SNAPSHOT": True})

"""As migrated_wait_loses_its_route, from the second release, whose messages do not name each other."""
import runpy

runpy.run_module("migrated_wait_loses_its_route", {"RELEASE": "-v2"})

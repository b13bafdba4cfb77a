# `millrace batch stop 5` did nothing and exited with 0

**How it showed.** A mistyped subcommand of `batch`, `index` or `bench` printed the help and succeeded, so a script believed that it had stopped an operation.

**Cause.** Cobra does that for a command that cannot run by itself.

**Fix.** Every such command, wherever it is in the tree, fails if it gets an argument.

**Test.** `TestAnUnknownSubcommandFails` in `cmd/millrace` tries every command that has subcommands. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** An independent review saw the test fail without the fix, and a third gave stray words to eleven commands. Only `millrace help` still succeeded for an unknown command, which is mended and tested too.
A fourth tried sixteen ways of asking for help. `millrace batch stop --help` still succeeded, which is mended too, and the test fails without that.
A fifth tried 28 command lines. That mend made `millrace --help start` and `millrace variables KEY --help` fail as unknown commands. They succeed again, and `TestHelpSucceedsForACommandThatExists` fails without that.
A sixth saw that, and tried 36 command lines with `-h`, `--help=false`, `--`, and keys in every place. No unknown command got its help with success, and no known one failed. `millrace --version` ignores the words after it.

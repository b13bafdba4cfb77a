# One deployment of 3 MiB killed a node

**How it showed.** A file whose ad-hoc subprocess called `fromAi` with lists of `1e6144` took a node past 4 GiB while it was parsed.

**Cause.** Each such constant was written out as 6 KB of digits, and then copied several times, with no limit.

**Fix.** The bytes are counted as they are written, against one limit of 4 MiB for the file, and a file beyond it is refused. They also count towards the work of parsing the process.

**Test.** `TestTheArgumentsOfFromAiAreBoundedAsTheyAreWrittenOut` in `internal/model/bpmn/excerpt_test.go` fails without the limit. In the original reproduction the deployment is refused and the node stays small.

**Cost.** A file with more than 4 MiB of such arguments is refused. One subprocess could not have stored more than that as a variable.

**Review.** A second person only ran the reproduction again, which held.

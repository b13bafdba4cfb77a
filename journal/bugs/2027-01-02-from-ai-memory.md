# One deployment of 3 MiB killed a node

**How it showed.** A file whose ad-hoc subprocess called `fromAi` with lists of `1e6144` took a node past 4 GiB while it was parsed.

**Cause.** Each such constant was written out as 6 KB of digits, and then copied several times, with no limit.

**Fix.** The bytes are counted as they are written, against one limit of 4 MiB for the deployment, and one beyond it is refused. They also count towards the work of parsing the process.

**Test.** `TestTheArgumentsOfFromAiAreBoundedAsTheyAreWrittenOut` in `internal/model/bpmn/excerpt_test.go` fails without the limit. In the original reproduction the deployment is refused and the node stays small.

**Cost.** A deployment with more than 4 MiB of such arguments is refused. One subprocess could not have stored more than that as a variable.

**Review.** An independent review only ran the reproduction again, which held. A third spread the constants over 700 files of one deployment, each within the limit. The node stayed small, but parsed for 37 s and then answered 503. The files of a deployment now share that limit and the one on the expressions of start events, so it is refused in 0.3 s (`TestTheFilesOfADeploymentShareTheLimitsOnConstants` in `internal/model/deployment/deployment_test.go`). A fourth looked for sensible deployments that the shared limits refuse, and found none: 1,000 files with computed timers or message names are accepted, and so are 4 MiB of files that are full of described tools.

# Millrace assumed things of its dependencies that do not hold

A review compared the code with what it relies on, mostly against stand-ins. None of these fixes has met Amazon's S3 or Kubernetes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| unit-ignores-backup-dir | Flags in `ExecStart` beat the environment file. | The unit gives its defaults as variables. | None in `make test`. |
| One zone could hold a quorum | Pods learn their zones only from Kubernetes 1.35, and the spread was only a wish. | The chart demands both, unless `zones.required` is false. | `e2e/install/helm.sh` |
| s3-mismatches | Uploads had no checksum and no condition, and a body that broke off was an error whose cause was dropped. | `Content-MD5`, `If-None-Match`, a hard link in place of a rename, and downloads that resume. | `internal/storage/s3/faults_test.go` |
| export-text | PostgreSQL stores NUL and lone surrogates in `json`, and then fails on the row. No encoding was agreed. | Both become U+FFFD, and the database must be in UTF8. | `internal/view/export`, and `TestPostgresGetsEachEventOnceWhateverFails` |
| oidc-algorithms | A provider's list is for ID tokens only. | Every public-key algorithm is allowed. | `internal/security/auth/guard_test.go` |
| job-over-grpc-limit | A job is its instance's 4 MiB and some more. | Zeebe's protocol fails such a job instead of sending it. | `internal/gateway/zeebe/jobs_test.go` |
| Two tests of memory failed without cgo | Pebble's blocks are then on Go's heap, and were 35% of what the entries allocated. | Without cgo, the bound of 400 MiB rises by twice the 64 MiB that an entry may load. | `make test` runs them both ways. |

A lower limit on an instance's variables would have refused what users may rely on, and custom headers could still pass it. So the node does what a worker does with a job that it
cannot handle: it uses up one retry, which leaves workers that fetch less a chance, and the last one raises an incident that names the remedy. A client with a raised limit no longer gets such a job, since a server cannot know of that.
The first version raised the incident at once. The reproduction gave no verdict on that, because it expects the job to come up in two polls.

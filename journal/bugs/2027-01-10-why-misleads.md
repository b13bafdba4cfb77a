# why-misleads

- **Found by** the independent check of the console at a46fcb10.
- **How it showed.** It called a failing job, an idle ad-hoc subprocess and a misspelt message fine, advised publishing a payment a second time, gave the cluster's uptime as a worker's absence, and showed one of three errors.
- **Cause.** "Fine" meant only that no rule had matched, and the rules saw waits, but not tokens.
- **Fix.** See [the decision](../2027-01-10-why-on-evidence.md).
- **Test.** e2e/why_evidence_test.go, and TestEveryTokenOfRandomModelsIsExplained in internal/process.
- **Cost and limits.** A message that went astray costs one more read of the journal.

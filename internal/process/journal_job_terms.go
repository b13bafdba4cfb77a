package process

// JobTerms is what only some jobs have. One that a job points to never changes, because its closed waits share it.
type JobTerms struct {
	Priority    int32
	FairnessKey string
	// LeaseToken is that of the latest activation, if that has asked for one.
	LeaseToken string
	// LeaseEnd is that of the last lease that was stored, or zero.
	LeaseEnd int64
}

// These mark the number of a jobUpdated event that has a priority in its lower half, a lease token in its text, or
// the end of a stored lease in its dueAt.
const setsPriority, setsLeaseToken, setsLeaseEnd = 1 << 32, 1 << 33, 1 << 34

func storedPriority(priority int32) uint64 { return uint64(uint32(priority)) }

func (e *event) priority() int32     { return int32(uint32(e.number)) } // jobCreated and jobUpdated
func (e *event) fairnessKey() string { return e.correlationKey }        // jobCreated

func (terms *JobTerms) orNone() JobTerms {
	if terms == nil {
		return JobTerms{}
	}
	return *terms
}

// JobTerms returns those of a JobWait's job, even after the wait has closed.
func (w *Wait) JobTerms() JobTerms { return w.terms.orNone() }

func (t *token) setJobTerms(terms JobTerms) {
	if terms == t.job.terms.orNone() {
		return
	}
	t.job.terms = nil
	if terms != (JobTerms{}) {
		t.job.terms = new(terms)
	}
	if w := t.waitFor(JobWait); w != nil {
		w.terms = t.job.terms
	}
}

func (t *token) applyJobUpdate(e *event) {
	terms := t.job.terms.orNone()
	if e.number&setsPriority != 0 {
		terms.Priority = e.priority()
	}
	if e.number&setsLeaseToken != 0 {
		terms.LeaseToken = e.text
	}
	if e.number&setsLeaseEnd != 0 {
		terms.LeaseEnd = e.dueAt
	}
	t.setJobTerms(terms)
}

func (t *token) appendJobTerms(b []byte) []byte {
	terms := t.job.terms
	if terms == nil {
		return b
	}
	b = appendNumbers(b, jobTermsMark, t.id, storedPriority(terms.Priority), uint64(terms.LeaseEnd))
	return appendBytes(appendBytes(b, terms.FairnessKey), terms.LeaseToken)
}

func (r *restorer) jobTerms() {
	r.knownToken().setJobTerms(JobTerms{Priority: int32(uint32(r.uint())), LeaseEnd: int64(r.uint()), FairnessKey: r.string(), LeaseToken: r.string()})
}

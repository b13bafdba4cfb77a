// Package knownissue marks a test as expected to fail, because it shows a bug that is still open.
// The README describes each such bug under the same name.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// Worse is the message of an assertion, outside Expect, that bounds how much harm a known bug does.
const Worse = "a known issue has become worse"

// Expect runs a check that states the promised behaviour, and that a known bug makes fail. The test is skipped
// if each of the check's failures has the words of symptom in it, and fails on any other. It also fails if the check passes,
// because the bug has then been mended and the check must become an ordinary test. So the check must be deterministic.
//
// Prepare the case with the real t, and put only the assertions that the bug breaks into the check. A case that
// cannot even be prepared is then a failure. Assert before it what still has to hold:
// that nothing is lost, that a refusal is a clear one, and that a delay stays within its present bound.
func Expect(t testing.TB, name, symptom string, check func(t testing.TB)) {
	t.Helper()
	failures := run(t, check)
	if len(failures) == 0 {
		t.Fatalf("The known issue %q no longer shows. Make this an ordinary test, and delete its file in entries/known-issues.", name)
	}
	requireSymptom(t, name, symptom, failures)
	t.Skipf("Expected failure, known issue %q:\n%s", name, strings.Join(failures, "\n"))
}

// Limit is Expect for a case that lies outside the fault model, because it is proved that no design can handle it.
// The test passes for as long as the limit shows, so that the documents claim no more limits than there are.
func Limit(t testing.TB, name, symptom string, check func(t testing.TB)) {
	t.Helper()
	failures := run(t, check)
	if len(failures) == 0 {
		t.Fatalf("The limit %q no longer shows. Check its proof, and remove it from the documents.", name)
	}
	requireSymptom(t, name, symptom, failures)
}

// requireSymptom takes any run of white space for one blank, since assertions align their messages.
func requireSymptom(t testing.TB, name, symptom string, failures []string) {
	t.Helper()
	for _, failure := range failures {
		if symptom == "" || !strings.Contains(strings.Join(strings.Fields(failure), " "), symptom) {
			t.Fatalf("This is not the failure of %q, which says %q:\n%s", name, symptom, failure)
		}
	}
}

// run returns the failures of a check. The check gets a goroutine of its own, which FailNow can end.
func run(t testing.TB, check func(t testing.TB)) []string {
	r := &recorder{TB: t}
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(r)
	}()
	<-done
	return r.failures
}

// A recorder keeps a check's failures from the real test.
type recorder struct {
	testing.TB
	failures []string
}

func (r *recorder) Error(args ...any) { r.failures = append(r.failures, fmt.Sprint(args...)) }

func (r *recorder) Errorf(format string, args ...any) { r.Error(fmt.Sprintf(format, args...)) }

func (r *recorder) Fatal(args ...any) {
	r.Error(args...)
	r.FailNow()
}

func (r *recorder) Fatalf(format string, args ...any) { r.Fatal(fmt.Sprintf(format, args...)) }

func (r *recorder) Failed() bool { return len(r.failures) > 0 }

func (r *recorder) Fail() {
	if !r.Failed() {
		r.Error("the check failed")
	}
}

func (r *recorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

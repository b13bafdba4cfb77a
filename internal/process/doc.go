// Package process runs one process instance. Each input, such as a start, a completed job or a
// fired timer, becomes a step: a sequence of encoded events that the caller appends to the
// instance's journal.
//
// The journal is the source of truth, and an [Instance] is the result of folding it. A [Runner]
// only decides which events happen. The state changes in one place, Instance.apply, both in a live
// step and on replay. Expressions are never evaluated on replay, so a later release folds an old
// journal to the same state.
//
// A file's prefix says what it has. Stored journals and snapshots depend on the first three kinds:
//   - state_: the instance, its tokens, waits and variables, and the changes that events make to them.
//   - journal_: the encoding of steps and events, and the fold, which gives each event its meaning.
//   - snapshot_: the saved forms of the state, which spare a load some of the fold.
//   - run_: the Runner, and what all elements share, such as expressions, mappings and incidents.
//   - element_: what each kind of BPMN element does.
//   - operator_: modifications, migrations and suspensions.
//   - query_: descriptions, history and previews, none of which is stored.
//
// The fold reaches only the first three kinds, and those know nothing of the Runner. TestLayout checks both.
// So the other files can change what happens next without changing what has happened.
//
// A step goes like this:
//  1. A method of Runner checks the input, calls begin, and emits the event that records the input.
//  2. Completing an element puts an arrival on each sequence flow that it takes.
//  3. Runner.finish takes the arrivals in order and enters their elements, until every token waits
//     or the step's work budget is spent. In that case a timer that is due at once resumes the
//     rest.
//  4. The [Host] is told which waits the step has closed and opened.
//
// These invariants hold between steps:
//   - Every event raises the version by one. A token's or a wait's ID is the version of the event
//     that created it, so IDs are unique and ascending.
//   - The tokens form a tree under the root, and every wait belongs to a live token.
//   - An instance has arrivals only while it is Running. It has no tokens or waits once it has ended.
//   - An instance takes an input only when the run of the one before it has ended; see run_loop.go.
//
// Variables are not copied. An instance keeps slices of the documents, journals and snapshots that
// it is given, which must not change afterwards, and what it returns may alias them.
package process

// Package arbiter is the model of a proposed protocol, which the engine does not run yet. It has only tests.
// journal/2027-01-10-arbiter.md gives the reasons, the results and what the model leaves out.
//
// A Raft group of three replicas gets a fourth party, the arbiter, which stores no log. Any of the four may
// return with an empty disk, or unknowingly with an older copy of it. Every decision takes three of the four,
// so any two decisions have two parties in common, of which one may forget.
//
//   - An election takes the candidate, a voter, and the confirmation of a third party.
//   - A commit takes all three replicas, or else two and the arbiter. The arbiter agrees once for all entries,
//     by storing a note that names those two as the in-sync set.
//   - A recovery takes the party that has rebooted, and two witnesses.
//
// Read state_test.go, then protocol_test.go, faults_test.go and moves_test.go. progress_test.go says which
// faults a group must get over, and search_test.go tries every order of the steps.
package arbiter

package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Recognizing the repeat of a client's request.
//
// The problem: only the changes outlive the catalog's rows, in a backup or in the nodes' caches.
//
// The invariant: whatever has a change also has the answers to all requests up to that change.
//
// So each change carries its own answer. The answer to a request that has changed nothing waits in a row for the next change,
// since its repeat can have no effect before that. The answers to backups stay in the rows, because no other cluster has those backups.

// maxUnrecordedBytes is how much may wait so. Beyond that, the answers get a change of their own.
const maxUnrecordedBytes = 64 << 10

// changeResources serves a client's request, such as a deployment. It is idempotent by request id.
func (m *StateMachine) changeResources(cmd *record.CatalogCommand, now int64) *api.Response {
	answer := m.earlierAnswer(scopedID(cmd))
	if answer == nil && cmd.Suspend != nil {
		if unscoped := m.earlierAnswer(cmd.RequestId); unscoped != nil && cmd.Repeats(unscoped.Fingerprint) { // Cluster version 2 stored it so.
			answer = unscoped
		}
	}
	if answer == nil && cmd.BareFingerprint != 0 {
		if bare := m.earlierAnswer(api.Bare(scopedID(cmd))); bare.GetFingerprint() == cmd.BareFingerprint {
			return m.respond(bare)
		}
	}
	if answer == nil {
		var refusal *api.Response
		answer, refusal = m.answerAnew(cmd, &record.Change{LoggedAt: now, Actor: cmd.Actor})
		if refusal != nil {
			return refusal
		}
	} else if !cmd.Repeats(answer.Fingerprint) {
		return api.Failure(api.Code_REQUEST_ID_REUSED, "request id %q was used before for another deployment, deletion, suspension, index, setting or backup: give this one a new id", cmd.RequestId)
	}
	return m.respond(answer)
}

func (m *StateMachine) respond(answer *record.DeployAnswer) *api.Response {
	deployment := proto.CloneOf(answer.Deployment)
	deployment.Key += answer.SkippedKeys
	// The node that announces the change may have a cache too old to list all members.
	for _, member := range m.current.Members {
		deployment.UnreachedNodes = append(deployment.UnreachedNodes, member.Id)
	}
	return &api.Response{Key: answer.Deployment.Key, Result: &api.Response_Deployment{Deployment: deployment}}
}

// scopedID returns a request's id together with the process that it suspends or resumes, if any.
func scopedID(cmd *record.CatalogCommand) string {
	if cmd.Suspend == nil {
		return cmd.RequestId
	}
	return api.ScopedID(cmd.RequestId, cmd.Suspend.Address())
}

// earlierAnswer returns nil for a new request. The caller must not change the answer.
func (m *StateMachine) earlierAnswer(requestID string) *record.DeployAnswer {
	if row := m.rows.Get(answerKey(requestID)); row != nil {
		answer := new(record.DeployAnswer)
		decode(row, answer)
		return answer
	}
	for _, change := range m.current.Changes {
		for _, answered := range change.Answered {
			if slices.Contains(answered.RequestIds, requestID) {
				return answered.Answer
			}
		}
	}
	return nil
}

// answerAnew serves a new request. change says who asked, and when.
func (m *StateMachine) answerAnew(cmd *record.CatalogCommand, change *record.Change) (*record.DeployAnswer, *api.Response) {
	emptySize := change.SizeVT()
	deployment, refusal := m.carryOut(cmd, change)
	if refusal != nil {
		return nil, refusal
	}
	deployment.Key = m.current.Version()
	answer := &record.DeployAnswer{Fingerprint: cmd.Fingerprint, Deployment: deployment}
	if len(cmd.Deploy) > 0 {
		answer.SkippedKeys = m.current.skippedKeys()
	}
	if change.SizeVT() == emptySize {
		m.keepForNextChange(scopedID(cmd), answer)
	} else {
		deployment.Key++
		if !cmd.Backup {
			change.Answered = []*record.Answered{{RequestIds: []string{scopedID(cmd)}, Answer: answer}}
		}
		m.commit(change)
	}
	row, _ := answer.MarshalVT()
	m.rows.Insert(answerKey(scopedID(cmd)), row)
	return answer, nil
}

// keepForNextChange stores equal answers once, since a program may deploy the same files at each of its starts.
func (m *StateMachine) keepForNextChange(requestID string, answer *record.DeployAnswer) {
	waiting := m.unrecorded()
	at := slices.IndexFunc(waiting.Answered, func(a *record.Answered) bool { return proto.Equal(a.Answer, answer) })
	if at < 0 {
		at = len(waiting.Answered)
		waiting.Answered = append(waiting.Answered, &record.Answered{Answer: answer})
	}
	waiting.Answered[at].RequestIds = append(waiting.Answered[at].RequestIds, requestID)
	row, _ := waiting.MarshalVT()
	m.rows.Put([]byte{tableUnrecorded}, row)
	if len(row) > maxUnrecordedBytes {
		m.commit(new(record.Change))
	}
}

// unrecorded returns a change that has only the waiting answers.
func (m *StateMachine) unrecorded() *record.Change {
	waiting := new(record.Change)
	decode(m.rows.Get([]byte{tableUnrecorded}), waiting)
	return waiting
}

func (m *StateMachine) attachAnswers(change *record.Change) {
	if waiting := m.unrecorded().Answered; len(waiting) > 0 {
		change.Answered = append(waiting, change.Answered...)
		m.rows.Delete([]byte{tableUnrecorded})
	}
}

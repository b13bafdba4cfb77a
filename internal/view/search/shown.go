package search

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// DefinitionState returns the state that is shown for a definition.
func DefinitionState(i *api.Item) string {
	switch {
	case i.Status.GetDeleted():
		return "DELETED"
	case i.Status.GetSuspended():
		return api.State_SUSPENDED.String()
	}
	return api.State_ACTIVE.String()
}

// SubscriptionKey computes a key from the event that opened the wait, unless it has one, and if that is not too far into the journal.
func SubscriptionKey(i *api.Item) uint64 {
	return cmp.Or(i.OwnKey, keys.OfElement(i.Instance.InstanceKey, i.WaitId), i.Wait.ElementInstanceKey, i.Instance.InstanceKey)
}

// DecisionEvaluationKey is like SubscriptionKey, for a decision instance.
func DecisionEvaluationKey(i *api.Item) uint64 {
	return cmp.Or(i.OwnKey, keys.OfElement(i.Instance.InstanceKey, i.DecisionInstance.Version), i.Instance.InstanceKey)
}

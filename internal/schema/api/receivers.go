package api

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// withReceivers begins the content of a message that has receivers. No JSON begins with it.
const withReceivers = 0

// Content returns what is stored and passed on in the place of a message's variables. It is just those, unless the message has receivers.
func (op *Publish) Content() []byte {
	if len(op.Receivers) == 0 && !op.OnlyReceivers {
		return op.Variables
	}
	encoded, _ := (&Publish{Variables: op.Variables, Receivers: op.Receivers, OnlyReceivers: op.OnlyReceivers}).MarshalVT() // It cannot fail.
	return append([]byte{withReceivers}, encoded...)
}

// A Reception is what a message is to one element.
type Reception struct {
	// Named says that one of the message's receivers is for the element.
	Named, Excluded bool
	Variables       []byte
	Alternatives    []uint64
}

// ReceiverOf reads the result of Content for an element of a definition, or for its start event if elementID is empty.
func ReceiverOf(content []byte, d *Definition, elementID string) Reception {
	if !HasReceivers(content) {
		return Reception{Variables: content}
	}
	op := decodeContent(content)
	var nearest *Receiver
	var ofProcess []uint64 // An element that is not named may be one that a later version has renamed.
	for _, r := range op.Receivers {
		if r.ProcessId != Bare(d.ProcessId) {
			continue
		}
		ofProcess = append(ofProcess, r.Alternatives...)
		if r.ElementId == elementID && r.FromVersion <= d.Version && r.FromVersion >= nearest.GetFromVersion() {
			nearest = r
		}
	}
	if nearest == nil {
		return Reception{Excluded: op.OnlyReceivers, Variables: op.Variables, Alternatives: ofProcess}
	}
	if nearest.Variables != nil {
		op.Variables = nearest.Variables
	}
	return Reception{Named: true, Excluded: nearest.Excluded, Variables: op.Variables, Alternatives: nearest.Alternatives}
}

func decodeContent(content []byte) *Publish {
	op := new(Publish)
	if err := op.UnmarshalVT(content[1:]); err != nil {
		panic(fmt.Sprintf("api: the receivers of a message are damaged: %v", err))
	}
	return op
}

// ShutOut has, for each process that the result of Content names, whether all its receivers are excluded.
func ShutOut(content []byte) map[string]bool {
	if !HasReceivers(content) {
		return nil
	}
	all := map[string]bool{}
	for _, r := range decodeContent(content).Receivers {
		sofar, isKnown := all[r.ProcessId]
		all[r.ProcessId] = r.Excluded && (sofar || !isKnown)
	}
	return all
}

// HasReceivers reports whether the result of Content is more than variables.
func HasReceivers(content []byte) bool { return len(content) > 0 && content[0] == withReceivers }

// MessageMark stands for a message in Receiver.alternatives. It is stored, so it must stay the same from release to release.
func MessageMark(name, correlationKey, id string) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%x %x %x", Bare(name), correlationKey, id))
}

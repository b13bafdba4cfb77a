package inbound

import "slices"

// NoteAliases takes all routes, of every webhook and topic. An alias is a message that an element waits for in another
// version, wherever it listens there. A wait that is migrated from there keeps that name, and must get this version's inputs under it.
//
// It keeps its key too. So there is no alias unless the two versions compute that alike, in the instance or from the input:
// the other version's expression could find somebody else's key in an input of this one's form.
func NoteAliases(all []Route) {
	// A kind has one route for each element that waits for one message in one way.
	type kind []Route
	kinds := map[string][]kind{}
	places := map[[4]string]int{}
	isListed := map[[5]string]bool{}
	ofVersion := map[int64][]Route{}
	canWait := func(r Route) bool { return !r.Starts && r.MayWant() && r.Problem == nil }
	for _, r := range all {
		if !canWait(r) {
			continue
		}
		id := r.Definition.ProcessID
		ofVersion[r.Definition.Key] = append(ofVersion[r.Definition.Key], r)
		name := [4]string{id, r.Message, r.WaitsBy, r.CorrelationKey.String()}
		if _, isKnown := places[name]; !isKnown {
			places[name] = len(kinds[id])
			kinds[id] = append(kinds[id], nil)
		}
		if listed := [5]string{id, name[1], name[2], name[3], r.ElementID}; !isListed[listed] {
			isListed[listed] = true
			kinds[id][places[name]] = append(kinds[id][places[name]], r)
		}
	}
	beside := neighbours(all)
	for i, r := range all {
		e := element{Route: r, beside: beside[[2]string{r.Definition.ProcessID, r.ElementID}]}
		for _, k := range kinds[r.Definition.ProcessID] {
			isOwn := k[0].Message == r.Message && k[0].WaitsBy == r.WaitsBy
			if !canWait(r) || isOwn || k[0].WaitsBy != r.WaitsBy && k[0].CorrelationKey.String() != r.CorrelationKey.String() {
				continue
			}
			// Where ids have changed, one that a sibling has the connector of was that sibling.
			wasThis := func(other Route) bool {
				return other.ElementID == r.ElementID || e.isSameAs(other) && !slices.ContainsFunc(ofVersion[r.Definition.Key], func(sibling Route) bool {
					return sibling.ElementID != r.ElementID && sibling.Message == other.Message && sibling.Digest == other.Digest
				})
			}
			if !slices.Contains(all[i].Aliases, k[0].Message) && slices.ContainsFunc(k, wasThis) {
				all[i].Aliases = append(all[i].Aliases, k[0].Message)
			}
		}
	}
}

// withAliases adds a verdict for each alias of an input's takers, and a write unless the element has one under that name and key.
// The verdict counts even then, because an earlier attempt may have made its write.
func withAliases(verdicts []verdict, writes []Write) ([]verdict, []Write) {
	own := verdicts
	for _, v := range own {
		for _, alias := range v.Aliases {
			if !v.matches || v.Bystander {
				break
			}
			added := v.under(alias)
			isCovered := slices.ContainsFunc(own, func(other verdict) bool {
				return other.isSent && !other.Starts && v.isSameAs(other.Route) && other.write.sharesMailboxWith(added.write)
			})
			if !slices.ContainsFunc(verdicts[len(own):], func(other verdict) bool { return v.isSameAs(other.Route) && other.write.isSameAs(added.write) }) {
				verdicts = append(verdicts, added)
			}
			switch at := slices.IndexFunc(writes, added.write.isSameAs); {
			case isCovered:
			case at >= 0:
				writes[at].aliasOf = append(writes[at].aliasOf, v.write)
			default:
				writes = append(writes, added.write)
			}
		}
	}
	return verdicts, writes
}

// withoutStrayAliases drops the writes under aliases of those that have been replaced.
func withoutStrayAliases(writes []Write) []Write {
	isSent := func(w Write) bool { return slices.ContainsFunc(writes, w.isSameAs) }
	return slices.DeleteFunc(slices.Clone(writes), func(w Write) bool { return w.aliasOf != nil && !slices.ContainsFunc(w.aliasOf, isSent) })
}

// under returns the verdict for an alias. Its message has an id of its own, since the other webhook or topic may give the same.
func (v verdict) under(alias string) verdict {
	event := *v.Event
	event.Message = alias
	e := *v.element
	e.Event = &event
	e.Standing = Dormant
	w := Write{Route: e.Route, CorrelationKey: v.write.CorrelationKey, ID: idApart(v.write.ID, "alias"), origin: v.write.origin, aliasOf: []Write{v.write}}
	return verdict{element: &e, isSent: true, isAlias: true, write: w, siblings: v.siblings}
}

package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Learning a name's earlier request ids.
//
// The problem: a shard needs all of them to tell a new fallback broadcast from a repeat, and they can be far
// more than one entry may carry.
//
// The invariant: a shard that is listening for a name has all the pages of its ids.
//
// The steps:
//
//  1. The receipt for a registration has one page, in the order of the ids.
//  2. The shard stores it under its last id, so that one read finds the page for any id.
//  3. If more follow, the shard registers again, and says where to go on. It is in the directory from the first
//     registration, so it is sent any signal that the pages miss. Its waits open with the last page.
//  4. The pages are deleted when the shard withdraws. A later interest has pages of its own.
const (
	// maxPast bounds the request ids in one page.
	maxPast = 16 << 10
	// pastPagesPerItem bounds the pages that are deleted at once.
	pastPagesPerItem = 8
)

// listPast returns the receipt for a registration, or nil if there are no request ids to list.
func (sd *signalDirectory) listPast(update *record.InterestUpdate) *record.Receipt {
	ids := rows.In(tableSignalID).Text(update.Name)
	from := ids
	if update.ListAfter != "" {
		from = rows.After(signalIDKey(update.Name, update.ListAfter))
	}
	page := new(record.PastSignals)
	sd.rows.Scan(from, ids.End(), func(key, _ []byte) bool {
		id := rows.TextAt(key, len(ids))
		page.Ids = append(page.Ids, xxhash.Sum64String(id))
		if len(page.Ids) == maxPast {
			page.ContinuesAfter = id
		}
		return page.ContinuesAfter == ""
	})
	if len(page.Ids) == 0 {
		return nil
	}
	return &record.Receipt{Past: page}
}

func pastPages(name string, interest *record.Interest) rows.Key {
	return rows.In(tablePastSignals).Text(name).Number(interest.Listing)
}

// The kinds of page, in the order of their rows.
const fullPage, lastPage = 'f', 'l'

// storePast keeps a page, which may be nil, and reports whether it is the last. The caller must save the interest.
func (sw *signalWaits) storePast(name string, interest *record.Interest, page *record.PastSignals) bool {
	interest.ListedThrough = page.GetContinuesAfter()
	if interest.ListedThrough != "" {
		sw.rows.Put(pastPages(name, interest).Kind(fullPage).Text(interest.ListedThrough), sw.encode(page))
		// What was costly to learn is kept for longer.
		interest.Doublings = min(interest.Doublings+1, maxDoublings)
		return false
	}
	if page != nil {
		sw.rows.Put(pastPages(name, interest).Kind(lastPage), sw.encode(page))
	}
	return true
}

// isPastSignal reports whether a name, for which the shard is listening, had a request id before the shard registered.
func (sw *signalWaits) isPastSignal(name, requestID string) bool {
	interest := sw.interest(name)
	page := new(record.PastSignals)
	sw.rows.Scan(pastPages(name, interest).Kind(fullPage).Text(requestID), pastPages(name, interest).End(), func(_, value []byte) bool {
		rows.Decode(value, page)
		return false
	})
	return slices.Contains(page.Ids, xxhash.Sum64String(requestID))
}

// forgetPast deletes some of the pages of an interest that has ended, and schedules the rest.
func (sw *signalWaits) forgetPast(pages rows.Key) {
	found := sw.rows.FirstKeys(pages, pages.End(), pastPagesPerItem)
	for _, key := range found {
		sw.rows.Delete(key)
	}
	if len(found) == pastPagesPerItem {
		sw.sweeps.at(sw.meta.Now, sweepPastSignals, pages)
	}
}

package bench

import (
	"math/rand/v2"
	"sync"
	"time"
)

// lookInterval is how often the console reads what it shows, and the operator searches.
const lookInterval = 2 * time.Second

// lookOn plays one open console and one operator, from the first generator. The console shows its
// page of the cluster. The operator lists the newest shipments at a wait, and looks a resident up.
func (r *run) lookOn(m *meter) {
	if r.cfg.Generator > 0 {
		return
	}
	endpoints, hangUp := r.dialREST()
	defer hangUp()
	var looks sync.WaitGroup
	for k, question := range map[kind]func(*restEndpoint) error{
		kindCluster: func(d *restEndpoint) error { return d.call(r.ctx, "/api/v1/cluster", "", nil, nil) },
		kindCounts: func(d *restEndpoint) error {
			_, err := d.totals(r.ctx)
			return err
		},
		kindPage:   r.firstPage,
		kindLookUp: r.lookUpResident,
	} {
		looks.Go(func() { r.keepAsking(m, k, lookInterval, endpoints, question) })
	}
	looks.Wait()
}

func (r *run) lookUpResident(d *restEndpoint) error {
	forCustoms, _ := r.residentSpans()
	if forCustoms.count == 0 {
		return nil
	}
	it := item{waiting, rand.N(forCustoms.count)}
	return r.findOnly(d, it, object{"processDefinitionId": shipmentProcess, "businessId": r.trackingNumber(it)})
}

// findOnly makes a search that must find one item and no other, with one request.
func (r *run) findOnly(d *restEndpoint, it item, filter object) error {
	var reply struct {
		Items         []struct{ BusinessID string }
		Page          struct{ HasMore bool }
		MissingShards []int64
	}
	err := d.call(r.ctx, "/v2/process-instances/search?allowPartial=true", "", object{"filter": filter}, &reply)
	switch {
	case err != nil:
		return err
	case len(reply.MissingShards) > 0 || reply.Page.HasMore && len(reply.Items) == 0:
		return errPartial
	case len(reply.Items) != 1 || reply.Items[0].BusinessID != r.trackingNumber(it):
		r.wrong(it, "a search for it found %v", reply.Items)
	}
	return nil
}

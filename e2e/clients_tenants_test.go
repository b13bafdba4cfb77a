//go:build clients

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/security/auth/authtest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var sharedModel = string(bpmntest.Sketch("parcel", `book: serviceTask; job book
cleared: receiveTask; message cleared =ref
sail: intermediateCatchEvent; signal sail
start -> book -> cleared -> sail -> end`))

// A tenantDesk is one tenant's program on a stock client.
type tenantDesk struct {
	session
	id   string
	keys []rest.Key
	// sent has the keys of its messages and signals.
	sent []rest.Key
}

const parcelsOfTenant = 6

// Both tenants use the same process id, job type, names, correlation keys and request ids. In each round the first acts while the
// second's instances wait for the very same thing, and a node that leads shards is killed in the middle.
func TestStockClientsOfTwoTenantsKeepApartUnderFaults(t *testing.T) {
	t.Parallel()
	provider := authtest.Start(t, time.Hour)
	provider.Roles = map[string][]string{"acme": {"millrace:admin", "millrace:tenant:acme"}, "zenith": {"millrace:admin", "millrace:tenant:zenith"}}
	withTenants := slices.DeleteFunc(slices.Clone(stockClients), func(client stockClient) bool { return client.driver == nil })
	forEach(t, withTenants, func(t *testing.T, client stockClient) {
		c := launch(t, localcluster.Config{Nodes: 3, Secure: true, Flags: []string{"--cores", "1", "--oidc-issuer", provider.URL, "--oidc-audience", authtest.Audience}})
		witness := c.endpoint(0)
		var desks []*tenantDesk
		for _, id := range []string{"acme", "zenith"} {
			witness.run("tenants", "create", id)
			env := slices.Concat(client.addressing("https", c.Nodes[0].HTTP, c.Nodes[0].GRPC), credentials(t, provider, c.Admin.CA, id))
			d := &tenantDesk{session: client.open(t, append(env, "CAMUNDA_TENANT_ID="+id, "CAMUNDA_DEFAULT_TENANT_ID="+id, "CAMUNDA_DEFAULT_JOB_WORKER_TENANT_IDS="+id)), id: id}
			d.deploy(map[string]string{"parcel.bpmn": sharedModel})
			desks = append(desks, d)
		}
		admin := c.dialAs(c.Admin)
		awaitAll := func(d *tenantDesk, kind string) {
			for _, key := range d.keys {
				await(t, fmt.Sprintf("instance %d of %s waits for %q", key, d.id, kind), func() bool {
					instance, err := admin.Instance(t.Context(), int64(key))
					return err == nil && (len(instance.Waits) == 0 && kind == "" || len(instance.Waits) == 1 && instance.Waits[0].Kind == kind)
				})
			}
		}
		round := func(victim *localcluster.Node, before, after string, calls int, act func(d *tenantDesk, n int)) {
			for i, d := range desks {
				awaitAll(d, before)
				for n := range calls {
					if i == 0 && n == calls/2 {
						victim.Kill()
					}
					act(d, n)
				}
				awaitAll(d, after)
			}
			c.revive(victim)
		}
		start := func(d *tenantDesk, n int) rest.Key {
			ref := fmt.Sprint("P-", n)
			return d.insist("start", object{"process": "parcel", "variables": object{"ref": ref, "owner": d.id, gateway.RequestIDVariable: ref}}).Key
		}
		round(c.Nodes[1], "", "JOB", parcelsOfTenant, func(d *tenantDesk, n int) { d.keys = append(d.keys, start(d, n)) })
		round(c.Nodes[2], "JOB", "MESSAGE", parcelsOfTenant, func(d *tenantDesk, n int) {
			job := d.insist("activate", object{"type": "book"})
			require.Equal(t, d.id, job.Variables["owner"])
			result := object{"key": job.Key, "variables": object{"booker": d.id, gateway.RequestIDVariable: "booked"}}
			d.insist("complete", result)
			require.Equal(t, d.keys[n], start(d, n))
		})
		for i, d := range desks {
			refusal := func(key rest.Key) string {
				return strings.ReplaceAll(d.try("cancel", object{"key": key, "id": "c"}).Error, fmt.Sprint(uint64(key)), "KEY")
			}
			require.NotEmpty(t, refusal(9_000_000_000))
			require.Equal(t, refusal(9_000_000_000), refusal(desks[1-i].keys[0]))
		}
		round(c.Nodes[1], "MESSAGE", "SIGNAL", parcelsOfTenant, func(d *tenantDesk, n int) {
			d.sent = append(d.sent, d.insist("publish", object{"name": "cleared", "correlationKey": fmt.Sprint("P-", n), "id": "cleared"}).Key)
		})
		round(c.Nodes[2], "SIGNAL", "", 1, func(d *tenantDesk, _ int) {
			d.sent = append(d.sent, d.insist("broadcast", object{"name": "sail", "variables": object{gateway.RequestIDVariable: "sail"}}).Key)
		})

		for _, d := range desks {
			require.Equal(t, parcelsOfTenant, strings.Count(witness.run("instances", "--tenant", d.id), "COMPLETED"))
			for n, key := range d.keys {
				journal := decode[rest.Journal](t, witness.run("journal", fmt.Sprint(uint64(key)), "--tenant", d.id, "--json")).Events
				var received []rest.Key
				for _, event := range slices.Concat(eventsOf(journal, "MESSAGE_RECEIVED"), eventsOf(journal, "SIGNAL_RECEIVED")) {
					received = append(received, event.Key)
				}
				require.Equal(t, []rest.Key{d.sent[n], d.sent[parcelsOfTenant]}, received)
				require.Equal(t, 1, causedBy(journal, "booked"))
			}
		}
	})
}

package rest

import (
	"fmt"
	"net/http"
	"reflect"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const promotionPath = "/api/v1/cluster/promotion"

// Promotion says how far a standby's node is on its way to being a primary's.
type Promotion struct {
	Point   *StandbyPoint `json:"point,omitempty" doc:"The last point that the node has loaded, or the one that its cluster began from."`
	Cluster string        `json:"cluster,omitempty" doc:"The id of the node's cluster, once it has been promoted."`
	Serves  bool          `json:"serves" doc:"That cluster has loaded all its shards."`
	Trouble string        `json:"trouble,omitempty" doc:"What keeps the node from the newest point, from a promotion, or from being ready."`
	Refusal string        `json:"refusal,omitempty" doc:"Why a promotion has just failed, or that the node is not of a standby."`
}

// A StandbyPoint is a point of a primary's continuous backup.
type StandbyPoint struct {
	Primary string `json:"primary" doc:"The id of the cluster that was backed up."`
	Time    Time   `json:"time" doc:"The point has every write that was acknowledged before this."`
	Lag     int64  `json:"lag" doc:"Milliseconds since then."`
}

// StandbyPointOf takes Unix milliseconds, and returns nil if began is zero.
func StandbyPointOf(primary uint64, began, now int64) *StandbyPoint {
	if began == 0 {
		return nil
	}
	return &StandbyPoint{fmt.Sprintf("%016x", primary), timeOf(began), max(0, now-began)}
}

// A PromotionOrder asks for a promotion.
type PromotionOrder struct {
	AcceptDataLoss bool `json:"acceptDataLoss" doc:"Must be true, because the primary's writes after its last point are lost."`
}

func servePromotion(self Self, w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r}
	var order PromotionOrder
	if r.Method == http.MethodPost {
		c.decode(&order)
		if c.problem == nil && !order.AcceptDataLoss {
			c.problem = problemOf(api.Failure(api.Code_INVALID_ARGUMENT, "a promotion loses the primary's writes after its last point: set acceptDataLoss"))
		}
	}
	if c.problem != nil {
		refuse(w, r, c.problem)
	} else if promotion, err := self.Promote(r.Context(), order.AcceptDataLoss); err != nil {
		refuse(w, r, problemOf(api.Failure(api.Code_UNKNOWN, "%v: it is safe to repeat this", err)))
	} else {
		send(w, http.StatusOK, jsonType, promotion)
	}
}

func (s schemas) promotionOperations() dict {
	operation := func(summary, description string) dict {
		return dict{
			"operationId": operationID(summary), "summary": summary, "description": description,
			"responses": dict{
				"200": dict{"description": "How far the node has got.", "content": s.content(jsonType, reflect.TypeFor[Promotion]())},
				"504": s.problem("The outcome is unknown. It is safe to repeat."),
			},
		}
	}
	promote := operation("Promote a standby", "Makes the standby a cluster that serves, and stops its primary. "+
		"The order lapses within seconds, so repeat it until the answer names a cluster or has a refusal.")
	promote["requestBody"] = dict{"required": true, "content": s.content(jsonType, reflect.TypeFor[PromotionOrder]())}
	promote["responses"].(dict)["400"] = s.problem("Refused: acceptDataLoss is not set.")
	return dict{
		"get":  s.secured(api.RoleRead, operation("Read the position of a standby", "Speaks of the node that is asked, and of no other.")),
		"post": s.secured(api.RoleAdmin, promote),
	}
}

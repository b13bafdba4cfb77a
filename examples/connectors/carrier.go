package main

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// A carrier plays the other firm: it takes bookings, and calls back when a parcel has arrived. It knows nothing of Millrace.
type carrier struct{ token, signingKey, callback string }

func (c carrier) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /parcels/{parcel}", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+c.token {
			http.Error(w, "who are you?", http.StatusUnauthorized)
			return
		}
		booking := fmt.Sprintf("B-%.8s", r.Header.Get("Idempotency-Key")) // So a repeat gets the same booking.
		fmt.Printf("The carrier books %s as %s.\n", r.PathValue("parcel"), booking)
		_ = json.NewEncoder(w).Encode(map[string]string{"booking": booking})
		go c.callBack(booking)
	})
	return mux
}

// callBack repeats its call until that is acknowledged.
func (c carrier) callBack(booking string) {
	body, _ := json.Marshal(map[string]string{"booking": booking, "signedBy": "A. Jansen"})
	signer := hmac.New(sha256.New, []byte(c.signingKey))
	signer.Write(body)
	for range time.Tick(time.Second) {
		req, _ := http.NewRequest(http.MethodPost, c.callback, bytes.NewReader(body))
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("X-Signature", fmt.Sprintf("sha256=%x", signer.Sum(nil)))
		resp, err := http.DefaultClient.Do(req)
		if err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
			fmt.Printf("The carrier has reported the delivery of %s to the webhook.\n", booking)
			return
		}
	}
}

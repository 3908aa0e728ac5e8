package api

import (
	"io"
	"net/http"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// postResume needs no token. The operator's signature inside the body is its authority.
func (s *server) postResume(w http.ResponseWriter, r *http.Request) error {
	limit := chain.MaxResumeSize(len(s.Genesis.CharterInForce().Validators))
	if r.ContentLength > int64(limit) {
		return tooLarge(limit)
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	if err == nil {
		err = connectionOf(r.Context()).work()
	}
	if err != nil {
		return UnlessLate(r, err)
	}
	order, err := chain.DecodeResume(body)
	if err == nil {
		err = s.Genesis.CharterInForce().VerifyResume(order)
	}
	if err == nil {
		err = s.Backend.Resume(order)
	}
	if err != nil {
		return refuse(client.ErrInvalid, "The order is refused, and nothing has changed: %v.", err)
	}
	return writeJSON(w, s.Backend.Status())
}

// Package altda speaks the OP Stack's Alt-DA protocol, with generic commitments.
package altda

import (
	"encoding/hex"
	"io"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Routes has each route twice. The option fallback_after is in the path, since OP appends /put and /get to its URL.
func Routes(h *connector.Host) connector.Routes {
	s, routes := server{h}, connector.Routes{}
	for _, base := range []string{"/altda/{namespace}", "/altda/{namespace}/fallback_after/{fallback_after}"} {
		routes["POST "+base+"/put"] = s.put
		routes["POST "+base+"/put/{$}"] = s.put // as older batchers spell it
		routes["POST "+base+"/put/{keccak}"] = putKeccak
		routes["GET "+base+"/get/{pointer}"] = s.get
		routes["POST "+base+"/restore/{pointer}"] = s.restore
	}
	return routes
}

type server struct{ *connector.Host }

var wholeBody = connector.Upload{Limit: chain.MaxPayloadSize, Decode: func(body io.Reader, atMost int) (io.Reader, int) { return body, atMost }}

// put minds that some batchers take a 503 as the order to post to Ethereum.
func (s server) put(w http.ResponseWriter, r *http.Request) (err error) {
	var after connector.Fallback
	if text := r.PathValue("fallback_after"); text != "" {
		if after, err = connector.ParseFallback(text); err != nil {
			return err
		}
	}
	pointer, _, err := s.Put(w, r, wholeBody)
	if err == nil {
		return reply.Bytes(w, reply.TypeBytes, pointer)
	}
	switch p := s.Problem(err); {
	case after.IsDue(s.Host, p):
		return recode(p, client.ErrUnavailable)
	case p.Code == client.ErrUnavailable && (s.Patient || after > 0):
		return recode(p, client.ErrPending)
	default:
		return p
	}
}

// recode changes between the two refusals that both say that a post may still be committed.
func recode(p *client.Problem, code client.Code) error {
	changed := reply.Refuse(code, "%s", p.Detail)
	changed.CommitsBy = p.CommitsBy
	return changed
}

// putKeccak explains the likeliest mistake, since Keccak is the batcher's default.
func putKeccak(http.ResponseWriter, *http.Request) error {
	return reply.Refuse(client.ErrInvalid, "Barge issues generic commitments, not Keccak ones. Start the batcher with --altda.da-service=true.")
}

func parsePath(r *http.Request) (ns chain.Namespace, pointer []byte, err error) {
	if pointer, err = hex.DecodeString(strings.TrimPrefix(r.PathValue("pointer"), "0x")); err != nil {
		return "", nil, reply.Refuse(client.ErrInvalid, "Give the commitment in hex, as put returned it.")
	}
	ns, err = reply.ParseNamespace(r.PathValue("namespace"))
	return ns, pointer, err
}

func (s server) get(w http.ResponseWriter, r *http.Request) error {
	ns, pointer, err := parsePath(r)
	if err != nil {
		return err
	}
	frame, err := s.Follow(r.Context(), ns, pointer)
	if err != nil {
		return err
	}
	return s.Send(w, r, frame)
}

// restore is Barge's own, and is for Nitro's pointers too.
func (s server) restore(w http.ResponseWriter, r *http.Request) error {
	ns, pointer, err := parsePath(r)
	if err == nil {
		err = s.Restore(w, r, ns, pointer)
	}
	if err != nil {
		return err
	}
	return reply.Bytes(w, reply.TypeText, []byte("ok\n"))
}

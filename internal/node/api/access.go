package api

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/token"
	"github.com/barge-chain/barge/internal/text"
)

// permit is leave to post to one namespace. Only authorize makes one, and
// commit needs one, so no route can take a post without the check.
type permit struct {
	namespace chain.Namespace
	holder    string // the token's name, or empty if the node asks for none
	share     int
	signed    chain.VerifiedPost // zero if this node is to sign
	isDue     bool               // It is a record that waits for no other.
	claims
}

func (s *server) authorize(r *http.Request) (permit, error) {
	ns, err := parseNamespace(r.PathValue("namespace"))
	switch sig := signatureOf(r); {
	case err != nil:
		return permit{}, err
	case sig.refusal != nil:
		return permit{}, sig.refusal
	case !sig.post.IsZero():
		return permit{namespace: ns, share: math.MaxInt, signed: sig.post}, nil
	}
	switch hasTokens, err := s.Tokens.InUse(); {
	case err != nil:
		return permit{}, err
	case hasTokens && s.ExposesTokens:
		return permit{}, refuse(client.ErrForbidden, "This node takes no token over plain HTTP at a public address. Its operator must set api.tls_cert and api.tls_key, or api.plain_tokens behind a proxy that ends TLS.")
	case hasTokens:
		return s.checkToken(SecretOf(r), ns)
	case s.OpenPosts, s.signsForLocals && IsLocal(r):
		return permit{namespace: ns, share: math.MaxInt}, nil
	case s.signsForLocals:
		return permit{}, refuse(client.ErrForbidden, "This test node has no tokens, so it takes only posts from its own machine: addressed to localhost or a loopback address, and through no reverse proxy. For any other, add a token with 'barge token add'.")
	}
	return permit{}, refuse(client.ErrUnauthorized, "This node takes only posts that a writer has signed, until its operator adds a token with 'barge token add'.")
}

// callerOf says who is charged for a request: its token if that is valid, and otherwise its address.
func (s *server) callerOf(r *http.Request) caller {
	if secret := SecretOf(r); secret != "" && !s.ExposesTokens {
		if grant, err := s.Tokens.Check(secret); err == nil {
			return holderOf(grant.Name)
		}
	}
	return connectionOf(r.Context()).stranger
}

func (s *server) checkToken(secret string, ns chain.Namespace) (permit, error) {
	grant, err := s.Tokens.Check(secret)
	switch {
	case errors.Is(err, token.ErrUnknown):
		return permit{}, refuse(client.ErrUnauthorized, "Send a valid token, as a Bearer token or as the password of Basic authentication.")
	case err != nil:
		return permit{}, err
	case !grant.Allows(ns):
		return permit{}, refuse(client.ErrForbidden, "This token is not for the namespace %s. Ask the node's operator for one that is.", ns)
	}
	return permit{namespace: ns, holder: grant.Name, share: grant.ShareUnder(s.Genesis.CharterInForce())}, nil
}

// SecretOf returns the token that a request shows. It takes Basic too, because credentials in the URL are all that OP's client can send.
func SecretOf(r *http.Request) string {
	if user, password, ok := r.BasicAuth(); ok {
		return text.Tidy(cmp.Or(password, user))
	}
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return text.Tidy(secret)
	}
	return ""
}

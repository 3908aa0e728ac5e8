// Package celestia speaks the part of Celestia's JSON-RPC that ev-node calls. Heights are Barge's own or periods of its time,
// and Celestia's namespaces live inside the one in the path. See journal/celestia.md.
package celestia

import (
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// ev-node acts on the words of an error.
const (
	notFound   = "blob: not found"                 // makes it take the height for empty
	fromFuture = "given height is from the future" // makes it take itself for caught up
	overLimit  = "blob: over size limit"           // makes it send fewer blobs, and stop if there is only one
)

var dialect = connector.Dialect{
	UnknownMethod: reply.Refuse(client.ErrInvalid, "Barge has blob.Submit, blob.GetAll, blob.Get, header.GetByHeight, header.NetworkHead and header.LocalHead."),
	Signals:       []string{notFound, fromFuture, overLimit, "too large", "size exceeds maximum allowed limit"},
}

var (
	errFromFuture = reply.Refuse(client.ErrUnavailable, "That block is still to come.")
	errNoSuchBlob = reply.Refuse(client.ErrNotFound, "That block has no such blob.")
)

// Routes serves readers and posters at one URL.
func Routes(h *connector.Host) connector.Routes {
	spoilt, marks := new(spoilt), new(marks)
	serve := func(w http.ResponseWriter, r *http.Request) error {
		e := &exchange{Exchange: connector.Exchange{Dialect: dialect, Host: h, W: w, R: r}, spoilt: spoilt}
		e.heights = ownHeights{e}
		if text := r.PathValue("duration"); text != "" {
			length, err := parsePeriod(text)
			if err != nil {
				return err
			}
			e.heights = periods{e, length, marks}
		}
		return e.serve()
	}
	return connector.Routes{"POST /celestia/{namespace}": serve, "POST /celestia/{namespace}/every/{duration}": serve}
}

type exchange struct {
	connector.Exchange
	namespace chain.Namespace
	heights   heights
	spoilt    *spoilt
}

func (e *exchange) serve() (err error) {
	if e.namespace, err = reply.ParseNamespace(e.R.PathValue("namespace")); err != nil {
		return err
	}
	if err = e.call(); err == nil {
		return nil
	}
	switch p := e.Host.Problem(err); {
	case p == errFromFuture:
		return e.Refuse(p, fromFuture)
	case p == errNoSuchBlob:
		return e.Refuse(p, notFound)
	case p.Code == client.ErrTooLarge:
		return e.Refuse(p, overLimit)
	default:
		return e.Refuse(p, "")
	}
}

func (e *exchange) call() error {
	body, err := e.Peek()
	if err != nil {
		return err
	}
	if len(body) > connector.MaxReadCall {
		var start struct {
			ID jsontext.Value `json:"id"`
		}
		if _ = json.Unmarshal(body, &start); start.ID.IsValid() { // If the id comes before the blobs, as it usually does, a refusal can carry it.
			if err := e.NoteID(start.ID); err != nil {
				return err
			}
		}
		return e.submit()
	}
	call, err := e.Decode(body)
	if err != nil {
		return err
	}
	if call.Method == "blob.Submit" {
		return e.submit()
	}
	if err := e.BeginRead(); err != nil {
		return err
	}
	switch call.Method {
	case "blob.GetAll":
		return e.getAll(call)
	case "blob.Get":
		return e.get(call)
	case "header.GetByHeight":
		return e.getHeader(call)
	case "header.NetworkHead", "header.LocalHead":
		return e.getHead()
	}
	return dialect.UnknownMethod
}

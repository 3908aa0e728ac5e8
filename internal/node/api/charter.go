package api

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// occasion returns that of the block above the tip. The function tells of any header that has proved unreadable since.
func (s *server) occasion(state charters.State) (_ chain.Occasion, failure func() error) {
	var failed error
	at := charters.OccasionAbove(s.Genesis, s.Store.Store, s.Store.Bounds().Tip, state.Era, state.Registries, func(err error) { failed = err })
	return at, func() error { return failed }
}

func (s *server) getCharter(w http.ResponseWriter, r *http.Request) error {
	if err := s.mayAnswer(r.Context(), atTip); err != nil {
		return err
	}
	state := s.Backend.Charters()
	if state.IsIncomplete {
		return refuse(client.ErrUnavailable, "This node is fetching the open proposals from its peers. Ask again, or another node.")
	}
	return writeJSON(w, s.describeCharters(state))
}

func (s *server) describeCharters(state charters.State) client.Charters {
	at, _ := s.occasion(state) // It would only misstate what a proposal waits for.
	inForce, newest := s.Genesis.CharterAt(at.Height), s.Genesis.NewestCharter()
	described := client.Charters{Height: at.Height - 1, Era: state.Era, InForce: client.NewCharter(inForce), Proposals: []client.Proposal{}, Rotations: []string{}}
	if next := inForce.Successor(); next != nil {
		described.Pending = new(client.NewCharter(next))
	}
	for _, note := range state.Agenda {
		for _, r := range note.Rotations {
			described.Rotations = append(described.Rotations, r.Member.Name)
		}
		if note.Proposal == nil {
			continue
		}
		if next, err := newest.Preview(note.Proposal, at); err == nil {
			waits := errors.New("another charter is pending")
			if newest == inForce {
				_, waits = charters.Announce(newest, note, at)
			}
			described.Proposals = append(described.Proposals, client.NewProposal(newest, next, note, waits))
		}
	}
	return described
}

// getLinks answers in any state: a link proves itself.
func (s *server) getLinks(w http.ResponseWriter, r *http.Request) error {
	after, err := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64)
	if err != nil && r.URL.Query().Has("after") {
		return refuse(client.ErrInvalid, "The parameter after is the number of a charter.")
	}
	if !connector.TakesStale(r.Context()) { // A client that verifies them needs them from any node, also to check an order.
		if err := s.mayAnswer(r.Context(), byHeight); err != nil {
			return err
		}
	}
	var data []byte
	for _, link := range s.Genesis.LinksAfter(after, wire.MaxLinks, chain.MaxBlobSize) {
		encoded := link.Append(nil)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), encoded...)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data) // If the client has left, there is nobody to tell.
	return nil
}

// postCharter needs no token. The signatures inside the body are its authority, and only a note that adds to the record gets as far as the backend.
func (s *server) postCharter(w http.ResponseWriter, r *http.Request) error {
	blob, release, err := s.readDocument(r)
	if err != nil {
		return err
	}
	defer release()
	note, err := chain.DecodeChange(blob.Bytes())
	if err == nil && note.Announces {
		err = errors.New("validators announce a charter by themselves, once it has its approvals")
	}
	if err != nil {
		return refuseChange(err)
	}
	if _, err := s.registryInForce(r.Context()); err != nil { // Only a current node can call a change stale.
		return err
	}
	state := s.Backend.Charters()
	merged, err := s.merge(state, note)
	if errors.Is(err, charters.ErrRecorded) {
		return writeJSON(w, s.describeCharters(state))
	} else if err != nil {
		return err
	}
	if note.Proposal != nil { // With all the approvals so far, for the nodes that have missed their blocks.
		note = &chain.Change{Era: note.Era, Proposal: note.Proposal, Approvals: merged.Find(note.Proposal.ID()).Approvals, Ready: note.Ready}
	}
	if blob, err = note.Blob(); err != nil {
		return refuseChange(err)
	}
	connectionOf(r.Context()).rest()
	ctx, cancel := context.WithTimeout(s.stopping, postTimeout)
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	_, err = s.Backend.Post(ctx, pool.Request{Namespace: chain.CharterNamespace, Blobs: []chain.Blob{blob}})
	switch {
	case err == nil || errors.Is(err, charters.ErrRecorded):
		if err := connectionOf(r.Context()).work(); err != nil {
			return err
		}
		state.Agenda = merged
		return writeJSON(w, s.describeCharters(state))
	case ctx.Err() != nil:
		return refuse(client.ErrPending, "The change is not on record yet, but still may be. Send it again, which is safe.")
	}
	return refuse(client.ErrUnavailable, "This node cannot see the change through now (%v). Send it again, which is safe, here or to another node.", err)
}

// merge returns the agenda with a note, or the refusal. It also refuses a new proposal that could halt the chain as things stand.
func (s *server) merge(state charters.State, note *chain.Change) (charters.Agenda, error) {
	at, failure := s.occasion(state)
	newest := s.Genesis.NewestCharter()
	merged, err := state.Agenda.With(newest, note, at)
	if m := note.Proposal; err == nil && m != nil && state.Agenda.Find(m.ID()) == nil && newest.Governs(at.Height) && at.Heard != nil {
		next, _ := newest.Preview(m, at) // The agenda has taken it.
		err = next.CheckCanGoOn(m, at.Heard)
	}
	switch {
	case failure() != nil:
		return nil, failure()
	case err == nil || errors.Is(err, charters.ErrRecorded):
		return merged, err
	}
	return nil, refuseChange(err)
}

func refuseChange(reason error) error {
	code := client.ErrInvalid
	if errors.Is(reason, chain.ErrStaleChange) {
		code = client.ErrStale
	}
	return refuse(code, "The change to the charter is refused, and nothing has changed: %v.", reason)
}

package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/storage/store"
)

// keepAlive is how often a quiet stream carries a comment, so that proxies leave it open.
const keepAlive = 15 * time.Second

// getEvents streams blocks from the store, so a slow listener costs no buffer
// and misses nothing. The stream ends rather than skip a block.
func (s *server) getEvents(w http.ResponseWriter, r *http.Request) error {
	v, err := parseView(r)
	if err != nil {
		return err
	}
	last, parent, err := parseEventID(r.Header.Get("Last-Event-ID"))
	if err != nil {
		return err
	}
	height, err := s.firstEvent(r, last)
	if err == nil {
		err = s.checkParent(r.Context(), height, parent)
	}
	// An EventSource gives up for good at an error status, and resumes by itself if a stream ends.
	isEventSource := r.Header.Get("Accept") == typeEvents && r.Header.Get("Last-Event-ID") != ""
	if err != nil && !(isEventSource && errors.Is(err, client.ErrUnavailable)) {
		return err
	}

	w.Header().Set("Content-Type", typeEvents)
	w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds events back.
	if err != nil {
		push(w, fmt.Appendf(nil, ": %q\nretry: 1000\n\n", s.problemOf(err).Detail))
		return nil
	}
	unproven := false // The last block had no certificate.
	for ok := push(w, nil) && r.Method != http.MethodHead; ok && s.awaitEvent(r.Context(), w, height); height++ {
		block, err := s.eventBlock(r.Context(), height, v, unproven)
		ok, unproven = err == nil && s.checkParent(r.Context(), height, parent) == nil && pushEvent(w, block), len(block.Certificate.Signers) == 0
		parent = chain.Hash{} // The store's own blocks follow from each other.
	}
	return nil
}

// parseEventID reads a height, and the hash of that block if the listener has given it.
func parseEventID(id string) (height uint64, hash chain.Hash, err error) {
	heightText, hashText, hasHash := strings.Cut(id, "-")
	if hasHash {
		if hash, err = chain.ParseHash(hashText); err != nil || heightText == "" {
			return 0, hash, refuse(client.ErrInvalid, "Give Last-Event-ID as the id of an event, or as a height.")
		}
	}
	height, err = parseNumber("Last-Event-ID", heightText)
	return height, hash, err
}

// checkParent refuses a listener whose last block is not the one below a height. The operator may have given that block up,
// and the listener would miss all that has been saved in its place. The block at that height shows it, and so does the tip, or a current one below the listener's.
func (s *server) checkParent(ctx context.Context, height uint64, parent chain.Hash) error {
	if parent == (chain.Hash{}) {
		return nil
	}
	err := s.await(ctx, s.Backend.Confirm, func(b store.Bounds, current currency) (bool, error) {
		isAhead := height-1 > b.Tip.Height
		if isAhead && current == hasBlocks {
			return false, staleListener(height - 1)
		}
		if height-1 == b.Tip.Height && b.Tip.Hash != parent {
			return false, staleListener(height - 1)
		}
		return !isAhead, nil
	})
	if err != nil || height > s.Store.Bounds().Tip.Height {
		return err
	}
	header, err := load(ctx, s, height, s.Store.Brief)
	if err == nil && header.Parent != parent {
		return staleListener(height - 1)
	}
	return err
}

func staleListener(last uint64) error {
	return refuse(client.ErrStale, "This node's chain does not have block %d of Last-Event-ID, so one of the two branches has been given up. "+
		"Find the last block that you share with the chain, and resume after that.", last)
}

// firstEvent prefers the header, with which a browser resumes the URL that it first asked for.
func (s *server) firstEvent(r *http.Request, last uint64) (uint64, error) {
	fromText := r.URL.Query().Get("from")
	switch from, err := parseNumber("from", fromText); {
	case err != nil:
		return 0, err
	case r.Header.Get("Last-Event-ID") != "":
		return last + 1, s.mayAnswer(r.Context(), wholeBlock(last+1))
	case from > 0:
		return from, s.mayAnswer(r.Context(), wholeBlock(from))
	case fromText != "":
		from = s.start() // Zero means the start, as in a list.
		if err := s.mayAnswer(r.Context(), wholeBlock(from)); !errors.Is(err, client.ErrExpired) {
			return from, err
		}
		return s.start(), nil // The window has moved meanwhile.
	}
	if err := reply.RefuseMisspeltStart(r.URL.Query(), "from"); err != nil {
		return 0, err
	}
	return s.Store.Bounds().Tip.Height + 1, s.mayAnswer(r.Context(), atTip)
}

// awaitEvent reports whether a height was committed, and had a quorum's word, while the listener was still there.
// It then takes a turn, so each event is charged like a read of its block.
func (s *server) awaitEvent(ctx context.Context, w http.ResponseWriter, height uint64) bool {
	c := connectionOf(ctx)
	c.rest()
	for tick := time.Tick(keepAlive); ctx.Err() == nil; {
		change := s.Backend.NextCommit()
		if s.Store.Bounds().Tip.Height >= height {
			if change = s.lacksWord(ctx); change == nil || !s.Backend.IsOnChosenBranch() { // Reading the block then ends the stream.
				return c.work() == nil
			}
		}
		select {
		case <-change:
		case <-ctx.Done():
		case <-tick:
			if !push(w, []byte(": waiting\n\n")) {
				return false
			}
		}
	}
	return false
}

// eventBlock gives the header of a block that was skipped too, if an earlier one needs it for its proof.
func (s *server) eventBlock(ctx context.Context, height uint64, v view, unproven bool) (client.Block, error) {
	if !unproven || s.Store.FirstHeld(height) == height {
		return s.block(ctx, height, v)
	}
	header, err := s.brief(height)
	if err := cmp.Or(s.mayAnswer(ctx, byHeight), err); err != nil {
		return client.Block{}, err
	}
	block, err := s.describeBlock(chain.Proof{Header: header}, v)
	if err != nil { // Its list of blobs was skipped with it.
		block = client.NewBrief(s.Genesis, chain.Proof{Header: header})
	}
	return block, nil
}

func pushEvent(w http.ResponseWriter, block client.Block) bool {
	data, err := json.Marshal(block)
	return err == nil && push(w, fmt.Appendf(nil, "id: %d-%s\ndata: %s\n\n", block.Height, block.Hash, data))
}

// push reports whether the listener took data in time.
func push(w http.ResponseWriter, data []byte) bool {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(monotonic.Now().Add(sendTimeout))
	_, err := w.Write(data)
	return err == nil && control.Flush() == nil
}

package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

func (s *server) getBlob(w http.ResponseWriter, r *http.Request) error {
	commitment, err := parseCommitment(r.PathValue("commitment"))
	if err != nil {
		return err
	}
	return s.withBlobOf(r.Context(), commitment, s.rawSender(w, r))
}

func (s *server) getBlobAt(w http.ResponseWriter, r *http.Request) error {
	place, err := s.locateIndex(r)
	if err != nil {
		return err
	}
	return s.withBlob(r.Context(), place, s.rawSender(w, r))
}

// rawSender answers with a blob's bytes, in a way that caches understand.
func (s *server) rawSender(w http.ResponseWriter, r *http.Request) sender {
	return func(data []byte, commitment chain.Hash, receiptDate chain.Time) error {
		s.describeBytes(w, r, commitment, receiptDate)
		if isCached(r, commitment) {
			w.WriteHeader(http.StatusNotModified)
			return nil
		}
		return write(w, typeBytes, data)
	}
}

func (s *server) describeBytes(w http.ResponseWriter, r *http.Request, commitment chain.Hash, receiptDate chain.Time) {
	w.Header().Set("ETag", entityTag(commitment))
	s.cacheUntilExpiry(w, r, receiptDate)
}

func isCached(r *http.Request, commitment chain.Hash) bool {
	return r.Header.Get("If-None-Match") == entityTag(commitment)
}

func entityTag(commitment chain.Hash) string { return `"` + commitment.String() + `"` }

func (s *server) getReceipt(w http.ResponseWriter, r *http.Request) error {
	commitment, err := parseCommitment(r.PathValue("commitment"))
	if err != nil {
		return err
	}
	ns, err := parseNamespaceQuery(r)
	if err != nil {
		return err
	}
	receipt, err := s.newestReceipt(r.Context(), ns, commitment)
	if err != nil {
		return err
	}
	return writeJSON(w, s.prove(receipt)[0])
}

func (s *server) getReceiptAt(w http.ResponseWriter, r *http.Request) error {
	place, err := s.locateIndex(r)
	if err != nil {
		return err
	}
	receipt, err := s.receiptAt(r.Context(), place)
	if err != nil {
		return err
	}
	s.cacheUntilExpiry(w, r, place.ReceiptDate())
	return writeJSON(w, s.prove(receipt)[0])
}

func (s *server) getBlock(w http.ResponseWriter, r *http.Request) error {
	height, err := parseHeight(r.PathValue("height"))
	v, errView := parseView(r)
	if err := cmp.Or(err, errView); err != nil {
		return err
	}
	block, err := s.block(r.Context(), height, v)
	if err != nil {
		return err
	}
	if len(block.Certificate.Signers) > 0 { // A repair may yet bring it.
		s.cacheUntilExpiry(w, r, cmp.Or(block.Doubt.Date, block.Time))
	}
	return writeJSON(w, block)
}

// getHeaders gives brief headers from a height downward, also of blocks that have expired or were skipped: a proof by hashes needs them all.
// An answer ends once it is as large as a blob, since it is charged as one read.
func (s *server) getHeaders(w http.ResponseWriter, r *http.Request) error {
	height, errHeight := parseHeight(r.PathValue("height"))
	from, errFrom := parseNumber("from", r.URL.Query().Get("from"))
	toward, errToward := parseNumber("toward", r.URL.Query().Get("toward"))
	if err := cmp.Or(errHeight, errFrom, errToward); err != nil {
		return err
	}
	if from > height || toward >= height {
		return refuse(client.ErrInvalid, "Give a from that is not above the height, or a toward that is below it.")
	}
	if err := s.awaitHeaderOf(r.Context(), height); err != nil {
		return err
	}
	var page []byte
	for height >= max(from, toward+1) && len(page) < chain.MaxBlobSize {
		header, err := s.Store.Brief(height)
		if store.Repairable(err) {
			return refuse(client.ErrUnavailable, "This node's header %d is damaged or unreadable. Ask again, or ask another node.", height)
		} else if err != nil {
			return err
		}
		page = appendWithLength(page, header.Append(nil))
		if height--; toward > 0 {
			height = header.Toward(toward).Height
		}
	}
	return write(w, typeBytes, page)
}

// getTraces gives what is kept for good of a block's blobs.
func (s *server) getTraces(w http.ResponseWriter, r *http.Request) error {
	height, err := parseHeight(r.PathValue("height"))
	if err != nil {
		return err
	}
	if err := s.awaitHeight(r.Context(), height); err != nil {
		return err
	}
	traces, err := s.Store.Traces(height)
	if store.Repairable(err) {
		return refuse(client.ErrUnavailable, "This node's record of block %d is damaged or unreadable. Ask again, or ask another node.", height)
	} else if err != nil {
		return err
	}
	var joined []byte
	for _, trace := range traces {
		joined = append(joined, trace[:]...)
	}
	return write(w, typeBytes, joined)
}

func (s *server) getLatest(w http.ResponseWriter, r *http.Request) error {
	v, err := parseView(r)
	if err != nil {
		return err
	}
	if err := s.mayAnswer(r.Context(), atTip); err != nil {
		return err
	}
	block, err := s.block(r.Context(), max(1, s.Store.Bounds().Tip.Height), view{brief: v.brief, namespace: v.namespace})
	if err != nil {
		return err
	}
	return writeJSON(w, block)
}

// getTestimony is getLatest with a proof. That cannot be stale, so the node need not be live.
func (s *server) getTestimony(w http.ResponseWriter, r *http.Request) error {
	nonce, err := chain.ParseHash(r.PathValue("nonce"))
	if err != nil {
		return refuse(client.ErrInvalid, "Give a nonce of 32 random bytes, in hex.")
	}
	v, err := parseView(r)
	if err := cmp.Or(err, s.mayAnswer(r.Context(), fromIndex)); err != nil {
		return err
	}
	ctx, cancel := s.whileInTouch(r.Context(), timing.TestimonyPatience)
	defer cancel()
	c := connectionOf(ctx)
	c.rest()
	asked := thisMoment()
	testimony, ok := s.Backend.Testify(ctx, nonce)
	if !ok {
		return s.cannotKnow()
	}
	s.word.note(asked)
	height := max(1, s.Store.Head().Height)
	if err := c.work(); err != nil {
		return err
	} else if err := s.awaitHeader(r.Context(), height); err != nil {
		return err
	}
	block, err := s.loadBlock(r.Context(), height, view{brief: v.brief})
	if err != nil {
		return err
	}
	return writeJSON(w, client.NewTestimony(block, testimony))
}

// parseRange reads the heights of a list. If left out, from is zero, and to is the tip of a live node.
func (s *server) parseRange(ctx context.Context, query url.Values) (from, to uint64, err error) {
	from, errFrom := parseNumber("from", query.Get("from"))
	to, errTo := parseNumber("to", query.Get("to"))
	switch err := cmp.Or(errFrom, errTo); {
	case err != nil:
		return 0, 0, err
	case to == 0:
		err = s.mayAnswer(ctx, atTip)
		return from, max(1, from, s.Store.Bounds().Tip.Height), err
	case from > to:
		return 0, 0, refuse(client.ErrInvalid, "Give a from that is not above to.")
	}
	return from, to, nil
}

func (s *server) listBlobs(w http.ResponseWriter, r *http.Request) error {
	ns, err := parseNamespace(r.PathValue("namespace"))
	if err != nil {
		return err
	}
	from, to, err := s.parseRange(r.Context(), r.URL.Query())
	if err != nil {
		return err
	}
	if err := s.awaitHeaderOf(r.Context(), to); err != nil {
		return err
	}
	page, err := s.page(r.Context(), ns, from, to)
	if gap, ok := errors.AsType[skipped](err); ok && s.holds(r.Context(), gap.height) {
		page, err = s.page(r.Context(), ns, from, to)
	}
	if gap, ok := errors.AsType[skipped](err); ok && gap.height > cmp.Or(from, s.start()) {
		page, err = s.page(r.Context(), ns, from, gap.height-1)
		page.Next = page.Through + 1 // There the client is told whether that block may yet come.
	} else if ok {
		err = s.stillSought(gap.height)
	}
	if err != nil {
		return err
	}
	page.Receipts = slices.DeleteFunc(page.Receipts, chain.Receipt.IsOpening) // They are no part of the log.
	connectionOf(r.Context()).carry(len(page.Receipts))
	if err := s.noteManifests(r.Context(), &page, from == 0); err != nil {
		return err
	}
	return writeJSON(w, page)
}

func (s *server) getStatus(w http.ResponseWriter, r *http.Request) error {
	s.Store.HeedColdLosses()
	status, bounds := s.Backend.Status(), s.bounds()
	if status.Older != nil && status.Older.Stale && s.isOwner(r) { // Strangers must not make a node visit all its contacts.
		s.Backend.RenewSearch()
	}
	if status.Rebuild != nil { // The store has its range a moment before the rebuild ends.
		bounds = store.Bounds{Tip: s.Genesis.Anchor(), Earliest: 1}
	}
	status.Height, status.EarliestHeight = bounds.Tip.Height, bounds.Earliest
	status.Hash, status.Time = bounds.Tip.Hash, bounds.Tip.Time
	if bounds.Tip.Height > 0 {
		if tip, err := s.Store.Brief(bounds.Tip.Height); err == nil { // A node whose index is damaged must still give its status.
			status.Blobs = tip.Count()
		}
	}
	return writeJSON(w, status)
}

func (s *server) getGenesis(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, s.Genesis)
}

func (s *server) getLive(w http.ResponseWriter, _ *http.Request) error {
	return write(w, typeText, []byte("ok\n"))
}

func (s *server) getReady(w http.ResponseWriter, r *http.Request) error {
	if err := s.mayAnswer(r.Context(), whileLive); err != nil {
		return err
	}
	s.Store.HeedColdLosses()
	status := s.Backend.Status()
	switch cold, isSilent := status.SilentFolder(); {
	case status.CannotCommit != "":
		return refuse(client.ErrUnavailable, "This node cannot commit: %s. Ask again, or ask another node.", status.CannotCommit)
	case status.State == client.Filling && isSilent:
		return refuse(client.ErrUnavailable, "This node cannot read the blobs of a cold folder, which is %s. Ask again, or ask another node.", cold.State)
	case status.State != client.Live: // Whoever replaces disks one by one must wait until it is full.
		return notLive(status)
	}
	return s.getLive(w, r)
}

func (s *server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	s.Backend.Metrics().ServeHTTP(w, r)
	return nil
}

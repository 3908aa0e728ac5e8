package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/followerfile"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func init() { register(verifyCommand) }

func verifyCommand() *cobra.Command {
	var dir home.Dir
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "verify",
		GroupID: groupRun,
		Short:   "Check a stopped node's whole disk",
		Long: `Verify checks every header against its parent, every certificate against the
genesis, every blob against its commitment, the charters, the attestations, the
revocations, and a validator's keys and signing log. It changes nothing, and exits
with 1 if it finds damage or cannot read something. It says which, and what to do.
It exits with 5 if it finds no damage, but the home lacks something that the node
must first fetch: charters, attestations, the registry, positions, or the newer
copy of the signing log.`,
		Example: "  barge verify --home devnet/v000\n  barge verify --home devnet/v000 --json | jq .damage",
		Args:    cobra.NoArgs,
		RunE:    onStoppedNode(&dir, func(cmd *cobra.Command, h *home.Home) error { return verifyUntilInterrupted(cmd, h, asJSON) }),
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// verifyUntilInterrupted need not wait for the check after an interrupt, since that only reads.
func verifyUntilInterrupted(cmd *cobra.Command, h *home.Home, asJSON bool) error {
	verdict := make(chan error, 1)
	go func() { verdict <- verifyDisk(cmd.OutOrStdout(), h, asJSON) }()
	select {
	case err := <-verdict:
		return err
	case <-cmd.Context().Done():
		return errors.New("interrupted before the whole disk was checked")
	}
}

// listedDamage is how many damaged blocks a report names.
const listedDamage = 20

// diskReport is what verify found.
type diskReport struct {
	Sound      bool     `json:"sound"`
	Headers    uint64   `json:"headers"`
	Blocks     uint64   `json:"blocks"`             // with certificate and blobs
	Filling    bool     `json:"filling,omitempty"`  // It has joined at the tip, and lacks older blocks or headers.
	GivenUp    bool     `json:"given_up,omitempty"` // The home's order gives up its last block.
	Damaged    int      `json:"damaged"`
	Damage     []string `json:"damage,omitempty"`
	Unreadable int      `json:"unreadable"`           // blocks that the disk would not give, which may be sound
	Unchecked  int      `json:"unchecked,omitempty"`  // blocks that are sound, but for certificates whose charter the home lacks
	Unattested uint64   `json:"unattested,omitempty"` // blocks whose attestation is missing, apart from the newest
	SigningLog string   `json:"signing_log"`          // sound, absent, unused, uneven, damaged or unreadable
	Error      string   `json:"error,omitempty"`

	bounds  store.Bounds
	wanting error // what else the node needs, that is no damage
}

func verifyDisk(out io.Writer, h *home.Home, asJSON bool) error {
	var r diskReport
	errStore := r.checkStore(h)
	if errStore == nil && r.Headers > 0 {
		errStore = r.checkTip(h)
	}
	err := errors.Join(errStore, r.checkKeys(h), r.checkLog(h), checkCharters(h), r.checkAttestations(h), checkRevocations(h), checkFollowers(h))
	if lacks := r.lacks(); err == nil && lacks != nil {
		err = exitError{exitTryAgain, lacks}
	}
	if r.Sound = err == nil; !r.Sound {
		r.Error = err.Error()
	}
	if asJSON {
		return errors.Join(err, json.NewEncoder(out).Encode(r))
	}
	for _, damage := range r.Damage {
		fmt.Fprintln(out, damage)
	}
	if errStore == nil && r.Headers == 0 {
		fmt.Fprintln(out, "There are no blocks: the disk is empty.")
	} else if errStore == nil && r.Unchecked == 0 {
		fmt.Fprintf(out, "All %d headers are sound, and so are the certificates and blobs of the last %d.\n", r.Headers, r.Blocks)
	}
	if r.Filling {
		fmt.Fprintln(out, "This store is still filling: it lacks older blocks or headers, which its node must fetch from peers.")
	}
	if r.GivenUp {
		fmt.Fprintln(out, "The home's order gives up the last of these blocks: run 'barge rewind' before you start the node.")
	}
	fmt.Fprintf(out, "The signing log is %s.\n", r.SigningLog)
	return err
}

// lacks says what is missing that is no damage, since a node which has yet to fetch it looks the same.
func (r *diskReport) lacks() error {
	err := r.wanting
	if r.Unchecked > 0 {
		err = errors.Join(err, fmt.Errorf("all headers and blobs are sound, but the certificates of %d blocks cannot be checked, since this home lacks their charter: "+
			"start the node, which fetches it, or says that an order has given those blocks up", r.Unchecked))
	}
	if r.Unattested > 0 {
		err = errors.Join(err, fmt.Errorf("%d blocks lack their attestation: start the node, and it fetches those that its peers have", r.Unattested))
	}
	if r.SigningLog == "uneven" {
		err = errors.Join(err, errors.New("one copy of the signing log is cut short or older: leave both in place and start the node, which goes on from the newer"))
	}
	return err
}

// count notes what a store holds. Below a base that is every block of the window that it does not owe.
func (r *diskReport) count(b store.Bounds) {
	r.bounds, r.Filling = b, b.IsFilling()
	r.Headers, r.Blocks = b.Tip.Height, b.Tip.Height+1-max(b.Kept, min(b.Older.High+1, b.Whole()))
	if b.Unlinked.High > 0 {
		r.Headers -= b.Unlinked.High + 1 - b.Unlinked.Low
	}
}

func (r *diskReport) checkStore(h *home.Home) error {
	if files, err := filetree.List(vfs.Default, h.Dir.Store(), nil); err == nil && len(files) == 0 { // It may have the empty folders of new volumes.
		return nil
	}
	remedy := "start the node, and it repairs them, fetching from its peers what it lacks"
	var unreadable error // the first
	bar := newProgressBar("reading the lookups", 1)
	_ = bar.RenderBlank()
	err := store.Verify(vfs.Default, h.Dir.Store(), h.Genesis, func(height uint64, bounds store.Bounds, damage error) {
		if height == 1 {
			r.count(bounds)
			bar.Describe("blocks")
			bar.ChangeMax64(int64(bounds.Tip.Height))
		}
		_ = bar.Add(1)
		if damage == nil {
			return
		}
		if errors.Is(damage, chain.ErrUnknownCharter) {
			r.Unchecked++
			return
		}
		if errors.Is(damage, diskerr.ErrDevice) {
			r.Unreadable, unreadable = r.Unreadable+1, cmp.Or(unreadable, damage)
			return
		}
		if r.Damaged++; r.Damaged <= listedDamage {
			r.Damage = append(r.Damage, fmt.Sprintf("block %d: %v", height, damage))
		}
		if !errors.Is(damage, store.ErrDamaged) {
			remedy = fmt.Sprintf("keep the blobs and move only %s away; the node then rebuilds it", filepath.Join(h.Dir.Store(), "index"))
		}
	})
	if errors.Is(err, store.ErrOffline) {
		return fmt.Errorf("the store cannot be checked, and may be sound: %w", err)
	}
	if err == nil && unreadable != nil { // No remedy for damage is safe on a disk that fails.
		return fmt.Errorf("%d of %d blocks cannot be read: %w", r.Unreadable, r.Headers, unreadable)
	}
	if err == nil && r.Damaged > 0 {
		return fmt.Errorf("%d of %d blocks are damaged: %s", r.Damaged, r.Headers, remedy)
	}
	return err
}

// withTip does nothing for a store without blocks.
func withTip(h *home.Home, work func(*store.Store, *chain.Proof)) error {
	s, err := store.OpenToRead(vfs.Default, h.Dir.Store(), h.Genesis, store.Options{})
	if err != nil {
		return err
	}
	last, err := s.LastCommit()
	if last != nil {
		work(s, last)
	}
	return errors.Join(err, s.Close())
}

// checkTip looks for what would keep the node from going on from a sound store.
func (r *diskReport) checkTip(h *home.Home) error {
	order, err := h.ObeyLastOrder()
	if err != nil {
		return err
	}
	return withTip(h, func(s *store.Store, last *chain.Proof) {
		tip := last.Header.Height
		kept, known := order.KeptAt(tip)
		if r.GivenUp = last.Certificate.Era < order.Era && (tip > order.Height || known && kept != last.Certificate.Digest); r.GivenUp {
			return
		}
		if s.AwaitsDocuments() {
			r.wanting = errors.New("the store has yet to get the registry: start the node, which fetches it")
		} else if _, err := s.Positions(tip); errors.Is(err, store.ErrNoPositions) && !r.Filling && r.Unchecked == 0 {
			r.wanting = errors.New("the store lacks the positions of the ordered namespaces: start the node, which fetches them from a peer")
		}
	})
}

func (r *diskReport) checkKeys(h *home.Home) error {
	if suspect, err := h.CheckTicket(); suspect == home.KeyFile {
		return fmt.Errorf("%s may be damaged, so restore it from a backup: %w", suspect, err)
	} else if err != nil { // An operator whom only a later charter names may have signed it.
		r.wanting = errors.Join(r.wanting, fmt.Errorf("%s is damaged, or the home lacks a charter: %w", suspect, err))
	}
	mayBeRetired, err := h.CheckKeys()
	if !mayBeRetired {
		return err
	}
	r.wanting = errors.Join(r.wanting, fmt.Errorf("%w; or if it has been retired, start the node, which fetches the charter that names its newer key", err))
	return nil
}

func (r *diskReport) checkLog(h *home.Home) error {
	if !h.MayValidate() { // It signs nothing, so it would never repair its log either.
		r.SigningLog = "unused"
		return nil
	}
	r.SigningLog = "absent"
	var copies [][][]byte
	for _, path := range h.SigningLogs() {
		// The format comes first, as at a start, since a log of another release is refused even if it is damaged.
		frames, err := wal.Read(vfs.Default, path)
		switch err := cmp.Or(err, signer.CheckFormat(frames), wal.Verify(vfs.Default, path)); {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, wal.ErrDamaged):
			r.SigningLog = "damaged"
			return fmt.Errorf("the signing log is damaged in %s: leave it in place and start the node, "+
				"which goes on from the other copy, or else sits out the heights that it may have signed", path)
		case err != nil:
			r.SigningLog = "unreadable"
			return err
		default:
			r.SigningLog, copies = "sound", append(copies, frames)
		}
	}
	if len(copies) == 2 && !wal.DifferByOneWrite(copies[0], copies[1]) {
		r.SigningLog = "uneven"
	}
	return nil
}

func (r *diskReport) checkAttestations(h *home.Home) error {
	paths, err := attestdir.Damaged(vfs.Default, h.Dir.Attestations())
	if err != nil {
		return fmt.Errorf("the attestations cannot be read: %w", diskerr.Explain(err))
	} else if len(paths) > 0 {
		return fmt.Errorf("attestations are damaged in %d files, such as %s: start the node, and it fetches those that its peers have", len(paths), paths[0])
	}
	r.Unattested = attest.CountLacking(h.Genesis, attestdir.NewSlots(vfs.Default, h.Dir.Attestations()), r.bounds)
	return nil
}

func checkRevocations(h *home.Home) error {
	if _, err := h.Revocations(); err != nil {
		return fmt.Errorf("revocations are damaged or unreadable: %w: move that file aside, and the node learns them again from the chain and its peers", err)
	}
	return nil
}

func checkFollowers(h *home.Home) error {
	copies, _ := h.Followers()
	if _, err := copies.Read(0); err != nil && h.MayValidate() {
		return fmt.Errorf("every copy of %s is damaged or unreadable: %w: leave them in place and start the node, which notes the loss and writes them anew", followerfile.Name, err)
	}
	return nil
}

func checkCharters(h *home.Home) error {
	paths, err := h.DamagedCharters()
	if err == nil && len(paths) > 0 {
		return fmt.Errorf("%d files of the charters are damaged, such as %s: start the node, and it mends them from its other copy or its peers", len(paths), paths[0])
	}
	return err
}

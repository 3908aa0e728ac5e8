package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(rewindCommand) }

func rewindCommand() *cobra.Command {
	var dir home.Dir
	var height uint64
	var expired bool
	cmd := &cobra.Command{
		Use:     "rewind",
		GroupID: groupRun,
		Short:   "Take a stopped node off the abandoned branch of a fork",
		Long: `Rewind gives up the blocks above a height that both branches share, and keeps
all older ones. So an archive keeps its history. The blobs of the blocks that
it gives up are saved in data/abandoned. The node must have the order.
If the node has skipped that block, it goes back to the last one that it holds.
Blocks from after the order's draft are given up only with --to.`,
		Example: "  barge rewind --home devnet/f000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			order, err := node.LastOrder(h)
			if err != nil {
				return err
			}
			return withStoreFrom(store.Open, h, func(s *store.Store) error {
				last, err := s.LastCommit()
				if err == nil && !cmd.Flags().Changed("to") { // A stopped node cannot tell that the order is in force, but its operator can.
					err = node.RefuseStaleOrder(h, order, s)
				}
				if err != nil {
					return err
				}
				if !cmd.Flags().Changed("to") {
					height = lastKeptBy(order, s)
				}
				held, saved := s.Bounds(), filepath.Join(dir.Data(), "abandoned")
				switch _, rebuilding := s.Rebuilding(); {
				case rebuilding:
					return errRebuilding
				case last == nil || last.Certificate.Era >= order.Era:
					return fmt.Errorf("block %d of this node is not from before an order that it has: only an abandoned branch may be given up", held.Tip.Height)
				case height == 0 && !cmd.Flags().Changed("to"):
					return errors.New("the order does not show which of this node's blocks are kept: name the last with --to, or move its store away")
				case height < held.Kept || height > held.Tip.Height:
					return fmt.Errorf("this node holds the blocks from %d to %d: choose one of those, or move its store away", held.Kept, held.Tip.Height)
				}
				if height, err = lastToKeep(s, height); err != nil {
					return err
				}
				if !expired {
					if err := refuseExpired(s, height); err != nil {
						return err
					}
				}
				if err := saveBlobsAbove(cmd.Context(), s, height, saved); err != nil {
					return err
				}
				if cmd.Context().Err() != nil {
					return errInterrupted
				}
				if err := s.Rewind(height); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "The node is back at block %d. The blobs of the later ones are in %s.\n", height, saved)
				return nil
			})
		},
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().Uint64Var(&height, "to", 0, "the last block to keep; by default the last that the order keeps")
	cmd.Flags().BoolVar(&expired, "expired", false, "give up blocks that have left the chain's window too")
	return cmd
}

// lastKeptBy returns the highest of a store's blocks that an order shows to be kept, or zero.
func lastKeptBy(order forks.Order, s *store.Store) uint64 {
	for height := min(order.Height, s.Bounds().Tip.Height); height > 0; height-- {
		kept, known := order.KeptAt(height)
		if !known {
			break
		} else if h, err := s.Brief(height); err == nil && h.Hash() == kept {
			return height
		}
	}
	return 0
}

// errInterrupted ends a command that destroys data, if a signal came before it began to.
var errInterrupted = errors.New("interrupted: nothing has been given up")

// lastToKeep returns the block that becomes the tip in a rewind to a height. A tip needs its certificate.
// Skipped blocks are passed over, since that loses nothing. To give up a block that is held is the operator's choice.
func lastToKeep(s *store.Store, height uint64) (uint64, error) {
	held, err := s.LastHeld(height)
	for at := held; at > 0 && err == nil; at, err = s.LastHeld(at - 1) {
		switch _, err := s.Proof(at); {
		case err == nil && at == held:
			return at, nil
		case err == nil:
			return 0, fmt.Errorf("this node has lost the certificate of block %d: the last one to which it can go back is block %d", held, at)
		case !errors.Is(err, store.ErrDamaged):
			return 0, err
		}
	}
	if err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("this node holds no block up to %d with its certificate: move its store away, and keep it", height)
}

// refuseExpired fails if the block after a height has left the chain's window, since no other node need have it.
func refuseExpired(s *store.Store, height uint64) error {
	tip := s.Bounds().Tip
	if height+1 >= tip.Height {
		return nil
	}
	g, err := store.BranchOf(s)
	if err != nil {
		return fmt.Errorf("cannot tell whether block %d has left the chain's window; to give it up in any case, add --expired: %w", height+1, err)
	}
	next, err := s.Brief(height + 2) // A block expires by its child's time.
	if err != nil || !g.Expired(next.Anchor(), tip) {
		return err
	}
	return fmt.Errorf("block %d has left the chain's window, so this node could not fetch it again and would stand at %d: "+
		"choose a later block or, if a contact on the chosen branch keeps all that follows it, add --expired", height+1, height)
}

// saveBlobsAbove writes each blob that can be read to a file named HEIGHT-INDEX-NAMESPACE-COMMITMENT.
func saveBlobsAbove(ctx context.Context, s *store.Store, height uint64, dir string) error {
	if err := durable.MkdirAll(vfs.Default, dir); err != nil {
		return err
	}
	for height++; height <= s.Bounds().Tip.Height; height++ {
		if ctx.Err() != nil {
			return errInterrupted
		}
		h, err := s.Header(height)
		if errors.Is(err, store.ErrDamaged) || store.IsUnfetched(err) {
			continue
		} else if err != nil {
			return err
		}
		for i, ref := range h.Blobs {
			blob, err := s.Blob(height, i)
			if errors.Is(err, store.ErrDamaged) || store.IsUnfetched(err) {
				continue
			} else if err != nil {
				return err
			}
			file, err := durable.Replace(vfs.Default, filepath.Join(dir, fmt.Sprintf("%d-%d-%s-%s", height, i, ref.Namespace, ref.Commitment)), blob.Bytes())
			if err != nil {
				return err
			}
			if err := file.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

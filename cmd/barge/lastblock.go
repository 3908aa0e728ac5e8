package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(lastBlockCommand) }

func lastBlockCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "last-block",
		GroupID: groupRun,
		Short:   "Print a stopped node's last block",
		Long: `Last-block prints the highest block that a stopped node has committed, with its
certificate. Use it to see how far a branch goes. It prunes and repairs nothing.`,
		Example: "  barge last-block --home devnet/f000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			last, err := lastCommitOf(cmd, h)
			if last == nil || err != nil {
				return cmp.Or(err, errors.New("this node has no block"))
			}
			branch, err := h.Genesis.Branch(last.Header.Height, last.Header.Charter)
			if err != nil {
				return fmt.Errorf("the last block is %d (%s), but its signers cannot be named, since this home lacks its charter: start the node, which fetches it",
					last.Header.Height, last.Header.Hash())
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(client.NewBlock(branch, *last))
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}

// lastCommitOf asks the catalog if the index is missing or damaged, as the node would.
func lastCommitOf(cmd *cobra.Command, h *home.Home) (last *chain.Proof, _ error) {
	unusable := withStore(h, func(s *store.Store) (err error) {
		last, err = s.LastCommit()
		return err
	})
	if !errors.Is(unusable, store.ErrCorrupt) && !errors.Is(unusable, store.ErrRebuilding) {
		return last, unusable
	}
	err := whileLocked(h, func() (err error) {
		last, err = store.LastCataloged(vfs.Default, h.Dir.Store(), h.Genesis)
		return err
	})
	if last == nil || err != nil {
		return nil, errors.Join(unusable, err)
	}
	cmd.PrintErrln("The index must be rebuilt, so this is the last block of the catalog. The node may have committed later ones.")
	return last, nil
}

var errRebuilding = fmt.Errorf("%w: start the node with no peer in reach, and let it finish", store.ErrRebuilding)

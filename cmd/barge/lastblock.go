package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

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
			return withStore(h, func(s *store.Store) error {
				last, err := s.LastCommit()
				if last == nil {
					return cmp.Or(err, errors.New("this node has no block"))
				}
				branch, err := h.Genesis.Branch(last.Header.Height, last.Header.Charter)
				if err != nil {
					return fmt.Errorf("the last block is %d (%s), but its signers cannot be named, since this home lacks its charter: start the node, which fetches it",
						last.Header.Height, last.Header.Hash())
				}
				return json.NewEncoder(cmd.OutOrStdout()).Encode(client.NewBlock(branch, *last))
			})
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}

var errRebuilding = fmt.Errorf("%w: start the node with no peer in reach, and let it finish", store.ErrRebuilding)

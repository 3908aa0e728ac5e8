package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(contractCommand) }

func contractCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "contract",
		GroupID: groupClient,
		Short:   "Print what the contract on Ethereum takes",
		Long: `Each of these prints, in hex, one argument of contracts/BargeVerifier.sol.
None of them sends a transaction.`,
		Example: "  barge contract proof 42/0",
	}
	cmd.AddCommand(contractStartCommand(), contractProofCommand(), contractHandoverCommand(), contractOrderCommand(), contractEndorsementCommand(), contractTraceCommand())
	return cmd
}

// argument is what a contract command prints. With --json it has the other arguments of the call too.
type argument struct {
	Hex string `json:"hex"`
	*chain.BlobRef
	Height uint64 `json:"height,omitempty"`
}

func hexArgument(data []byte) argument { return argument{Hex: fmt.Sprintf("%#x", data)} }

// printsArgument completes a command that asks the nodes.
func printsArgument(cmd *cobra.Command, find func(context.Context, *client.Client, []string) (argument, error)) *cobra.Command {
	var flags clientFlags
	flags.add(cmd)
	flags.addArchives(cmd)
	flags.addTimeout(cmd, 30*time.Second)
	cmd.Long += clientExitHelp
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			found, err := find(ctx, c, args)
			if err != nil {
				return err
			}
			return flags.printLine(cmd, found, found.Hex)
		})
	}
	return cmd
}

// maxContractMembers is how many fit in the 24,576 bytes of code in which the contract keeps a roll.
const maxContractMembers = 235

func contractStartCommand() *cobra.Command {
	return printsArgument(&cobra.Command{
		Use:   "start",
		Short: "Print the argument of the contract's constructor",
		Long: `Start prints the genesis's hash, the era and the charter in force. A contract that is made
with it verifies the blocks from that charter's first on, or after an order from now on.`,
		Example:     "  barge contract start --genesis genesis.json --node https://node.example.org",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{bindsChain: ""},
	}, func(ctx context.Context, c *client.Client, _ []string) (argument, error) {
		g := c.Genesis()
		if err := g.CheckPossession(); err != nil {
			return argument{}, err
		}
		last, err := blockToStartAt(ctx, c)
		if err != nil {
			return argument{}, err
		}
		ch, era := g.CharterAt(last.Header().Height), last.Certificate().Era
		if !ch.Attests() {
			return argument{}, fmt.Errorf("%w: the chain has no attestations until a quorum has run 'barge charter rotate'", client.ErrNotFound)
		}
		if len(ch.Validators) > maxContractMembers {
			return argument{}, fmt.Errorf("the chain has %d validators, and the contract can hold %d", len(ch.Validators), maxContractMembers)
		}
		first := max(1, ch.From)
		if era > 0 && (ch.Number == 0 || ch.Link().Certificate.Era < era) { // Some of this charter's blocks may have been given up.
			first = last.Header().Height
		}
		start := hexArgument(ch.ContractStart(era, first))
		start.Height = first
		return start, nil
	})
}

// blockToStartAt waits while a charter from before the last order is pending, since a contract takes no hand-over from before its first era.
func blockToStartAt(ctx context.Context, c *client.Client) (chain.Certified, error) {
	for {
		last, err := c.Testified(ctx)
		if err != nil {
			return last, err
		}
		next := c.Genesis().CharterAt(last.Header().Height).Successor()
		if next == nil || next.Link().Certificate.Era >= last.Certificate().Era {
			return last, nil
		}
		select {
		case <-time.After(next.BlockInterval.Duration):
		case <-ctx.Done():
			return last, fmt.Errorf("no contract can start until charter %d begins, at height %d: %w", next.Number, next.From, ctx.Err())
		}
	}
}

func contractProofCommand() *cobra.Command {
	return printsArgument(&cobra.Command{
		Use:   "proof COMMITMENT | HEIGHT/INDEX",
		Short: "Print the proof that a blob was saved",
		Long: `Proof prints the last argument of the contract's verify and verifyData. With --json it
also prints the others. A commitment names its newest copy, and a payload's names the manifest.
A proof stays valid after the blob has expired, but can be made only before.`,
		Example: "  barge contract proof 42/0 --json",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, args []string) (argument, error) {
		var blob client.Blob
		commitment, err := chain.ParseHash(args[0])
		if err == nil {
			blob.Receipt, err = c.Receipt(ctx, commitment)
		} else if blob.Height, blob.Index, err = parsePlace(args[0]); err == nil {
			blob, err = c.GetAt(ctx, blob.Height, blob.Index)
		}
		if err != nil {
			return argument{}, err
		}
		proof, err := c.Prove(ctx, blob.Receipt)
		return argument{hexArgument(proof.Append(nil)).Hex, &blob.BlobRef, blob.Height}, err
	})
}

func contractHandoverCommand() *cobra.Command {
	return printsArgument(&cobra.Command{
		Use:   "handover NUMBER",
		Short: "Print the hand-over to a charter",
		Long: `Handover prints the argument of the contract's handOver. Give it the number that the
contract's nextCharter returns. If no such charter has been announced, that is "not found".`,
		Example: "  barge contract handover 1",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, args []string) (argument, error) {
		number, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return argument{}, usageErrorf("%q is not the number of a charter", args[0])
		}
		// Neither the checkpoint nor one node will do. An order may have voided their charter of that number, or they may lack it.
		last, err := c.Testified(ctx)
		if err == nil && last.Header().Charter.IsPending() {
			_, err = c.Block(ctx, last.Header().Height+1) // That cannot be read without a charter that was only just announced.
		}
		if err != nil {
			return argument{}, err
		}
		ch := c.Genesis().CharterNumbered(number)
		if ch == nil {
			return argument{}, fmt.Errorf("%w: the newest charter is number %d", client.ErrNotFound, c.Genesis().NewestCharter().Number)
		}
		attested, err := c.Handover(ctx, ch)
		return hexArgument(append(attested.Append(nil), ch.Roll()...)), err
	})
}

func contractOrderCommand() *cobra.Command {
	var genesis, keyFile string
	var isEndorsed bool
	cmd := &cobra.Command{
		Use:   "order FILE",
		Short: "Print an order to give up blocks",
		Long: `Order reads the file that 'barge order' has written, or a node's order.json, and prints
the argument of the contract's obey. It leaves the operator's signature for the contract to check.

An order that the nodes were given unsigned needs --operator-key: that of the newest
charter that the contract has. If that key is lost, give the contract that charter's
'barge contract endorsement' first, and add --endorsed.`,
		Example: `  barge contract order order.json
  barge contract order order.json --operator-key operator.key --genesis genesis.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, err := readOrderForContract(args[0])
			if err != nil {
				return err
			}
			if keyFile != "" {
				if err := signForContract(&order, genesis, keyFile); err != nil {
					return err
				}
			} else if !order.IsSigned() && !isEndorsed {
				return usageErrorf("the order in %s is not signed: add --operator-key, or --endorsed", args[0])
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), hexArgument(order.Append(nil)).Hex)
			return err
		},
	}
	cmd.Flags().StringVar(&genesis, "genesis", os.Getenv("BARGE_GENESIS"), "the chain's genesis `file`, with --operator-key ($BARGE_GENESIS)")
	cmd.Flags().StringVar(&keyFile, "operator-key", "", "sign the order with the key in this `file`")
	cmd.Flags().BoolVar(&isEndorsed, "endorsed", false, "print it even without a signature, since the contract has its endorsement")
	return cmd
}

func readOrderForContract(path string) (order chain.Order, _ error) {
	if err := home.ReadJSON(path, &order); err != nil {
		return order, usageErrorf("%w", err)
	} else if order.Era == 0 {
		return order, usageErrorf("%s has no order: make one with 'barge order'", path)
	}
	return order, nil
}

// signForContract does not check the key, since the contract's newest charter may be later than the order, or one that it voids.
func signForContract(order *chain.Order, genesis, keyFile string) error {
	key, err := home.ReadKey(keyFile)
	if err != nil {
		return usageErrorf("--operator-key: %w", err)
	} else if genesis == "" {
		return usageErrorf("--operator-key needs --genesis")
	}
	g, err := home.ReadGenesis(genesis)
	if err == nil {
		*order = g.SignOrder(key, *order)
	}
	return err
}

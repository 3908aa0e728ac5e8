package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

func init() {
	register(keygenCommand)
	register(genesisCommand)
	register(joinCommand)
	register(addFollowerCommand)
}

func keygenCommand() *cobra.Command {
	var dir home.Dir
	var self home.Contact
	cmd := &cobra.Command{
		Use:     "keygen",
		GroupID: groupLaunch,
		Short:   "Step 1, each validator: make a key",
		Long: `Keygen makes a validator's private key, which never leaves its home, and a public
contact.json. Send that to the operator, who runs 'barge genesis'.`,
		Example: "  barge keygen --home alice --name alice --region europe --address alice.example.org:7000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			contact, err := launch.Enrol(dir, self)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The public key of %s is %s.\nSend %s to the operator. Back up %s, and show it to nobody.\n",
				contact.Name, contact.Key, dir.Path(launch.ContactFile), dir.Path(home.KeyFile))
			return nil
		},
	}
	addHomeFlag(cmd, &dir)
	addContactFlags(cmd, &self)
	return cmd
}

func genesisCommand() *cobra.Command {
	var dir, chainID, keyFile string
	rules := launch.DefaultRules()
	cmd := &cobra.Command{
		Use:     "genesis CONTACT...",
		GroupID: groupLaunch,
		Short:   "Step 2, the operator: assemble the genesis from public keys",
		Long: `Genesis reads each validator's contact.json, and writes genesis.json and
contacts.json into a folder. Both are public: send the folder to every validator,
who runs 'barge join'. The operator's key admits followers. It is made if it
does not exist.`,
		Example: "  barge genesis --dir charter --chain-id tidewater --operator-key operator.key contacts/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			if isInside(dir, keyFile) {
				return usageErrorf("%s is sent to every validator: keep --operator-key outside it", dir)
			}
			validators := make([]home.Contact, len(files))
			for i, file := range files {
				if err := home.ReadJSON(file, &validators[i]); err != nil {
					return err
				}
			}
			operator, err := home.ReadKey(keyFile)
			if errors.Is(err, fs.ErrNotExist) {
				operator = home.NewKey()
				err = home.WriteKey(keyFile, operator)
			}
			if err != nil {
				return err
			}
			charter, err := launch.Assemble(chainID, rules, operator.Public(), validators)
			if err != nil {
				return err
			}
			if err := charter.Write(dir); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The genesis of %s has %d validators and the hash %s.\nSend %s to each of them. Back up %s, and show it to nobody.\n",
				chainID, len(validators), charter.Genesis.Hash(), dir, keyFile)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `folder` to write")
	cmd.Flags().StringVar(&chainID, "chain-id", "", "the chain's `name`")
	cmd.Flags().StringVar(&keyFile, "operator-key", "", "the operator's key `file`")
	addRuleFlags(cmd.Flags(), &rules)
	requireFlags(cmd, "dir", "chain-id", "operator-key")
	return cmd
}

func isInside(dir, file string) bool {
	dir, _ = filepath.Abs(dir)
	file, _ = filepath.Abs(file)
	path, err := filepath.Rel(dir, file)
	return err == nil && filepath.IsLocal(path)
}

func joinCommand() *cobra.Command {
	var flags newHomeFlags
	cmd := &cobra.Command{
		Use:     "join",
		GroupID: groupLaunch,
		Short:   "Step 3, each validator: complete the home",
		Long: `Join adds the genesis and a configuration to the home that 'barge keygen' began.
Compare the hash that it prints with the operator's. The chain starts once more
than two thirds of the validators run.`,
		Example: "  barge join --home alice --dir charter",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.create(cmd, func(c launch.Charter) (*home.Home, error) { return c.Join(flags.home, flags.api) })
		},
	}
	flags.add(cmd)
	return cmd
}

func addFollowerCommand() *cobra.Command {
	var flags newHomeFlags
	var self home.Contact
	var keyFile string
	cmd := &cobra.Command{
		Use:     "add-follower",
		GroupID: groupLaunch,
		Short:   "Any time, the operator: make the home of a new follower",
		Long: `Add-follower writes a follower's key, ticket and configuration. Copy the home to
its machine and run it. No other node needs a change or a restart.`,
		Example: `  barge add-follower --dir charter --operator-key operator.key --home edge-7 \
    --name edge-7 --region tokyo --address edge-7.example.org:7000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.create(cmd, func(c launch.Charter) (*home.Home, error) {
				operator, err := home.ReadKey(cmp.Or(keyFile, filepath.Join(flags.charter, devnet.OperatorKeyFile)))
				if err != nil {
					return nil, fmt.Errorf("--operator-key: %w", err)
				}
				return c.AddFollower(flags.home, operator, self, flags.api)
			})
		},
	}
	flags.add(cmd)
	addContactFlags(cmd, &self)
	cmd.Flags().StringVar(&keyFile, "operator-key", "", "the operator's key `file` (default: the one that 'barge init' left in --dir)")
	return cmd
}

// newHomeFlags are the flags of the commands that make a home from a charter.
type newHomeFlags struct {
	home         home.Dir
	charter, api string
}

func (f *newHomeFlags) add(cmd *cobra.Command) {
	addHomeFlag(cmd, &f.home)
	cmd.Flags().StringVar(&f.charter, "dir", "", "the `folder` with the network's genesis.json and contacts.json")
	cmd.Flags().StringVar(&f.api, "api", home.DefaultConfig().API.Listen, "the `host:port` on which the node serves HTTP")
	requireFlags(cmd, "dir")
}

func (f *newHomeFlags) create(cmd *cobra.Command, create func(launch.Charter) (*home.Home, error)) error {
	charter, err := launch.Read(f.charter)
	if err != nil {
		return err
	}
	h, err := create(charter)
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is a %s of %s, whose genesis has the hash %s. Run it with:\n  barge node --home %s\n",
		h.Config.Name, h.Role(), h.Genesis.ChainID, h.Genesis.Hash(), h.Dir)
	return nil
}

func addContactFlags(cmd *cobra.Command, self *home.Contact) {
	cmd.Flags().StringVar(&self.Name, "name", "", "the node's `name`, of a-z, 0-9 and -")
	cmd.Flags().StringVar(&self.Region, "region", home.DefaultConfig().Region, "a `name` shared by the nodes that are near each other")
	cmd.Flags().StringVar(&self.Address, "address", "", "the `host:port` at which other nodes reach this one")
	requireFlags(cmd, "name", "address")
}

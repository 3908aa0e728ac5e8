package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

func init() {
	register(keygenCommand)
	register(genesisCommand)
	register(joinCommand)
	register(ticketCommand)
}

func keygenCommand() *cobra.Command {
	var dir home.Dir
	var self home.Contact
	cmd := &cobra.Command{
		Use:     "keygen",
		GroupID: groupLaunch,
		Short:   "Step 1, each node: make a key",
		Long: `Keygen makes a node's private key, which never leaves its home, and a public
contact.json. Send that to the operator, who runs 'barge genesis' for the
validators and 'barge ticket' for a follower. A repeat with the same flags
changes nothing.`,
		Example: "  barge keygen --home alice --name alice --region europe --address alice.example.org:7000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			contact, err := launch.Enrol(dir, self)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The public key of %s is %s.\nSend %s to the operator. Back up %s, and show it to nobody.\n",
				contact.Name, contact.Key.Printed(), dir.Path(home.ContactFile), dir.Path(home.KeyFile))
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
	rules.Registry.Commons = chain.CommonsClosed
	cmd := &cobra.Command{
		Use:     "genesis CONTACT...",
		GroupID: groupLaunch,
		Short:   "Step 2, the operator: assemble the genesis from public keys",
		Long: `Genesis reads each validator's contact.json, and writes genesis.json and
contacts.json into a folder. Both are public: send the folder to every validator,
who runs 'barge join'. The operator's key admits followers and registers
namespaces. It is made if it does not exist, and listed in a .gitignore beside it.
Unless --commons or the file of --registry opens the commons, the chain takes
posts only to registered namespaces.`,
		Example: "  barge genesis --dir charter --chain-id tidewater --operator-key operator.key contacts/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			if isInside(dir, keyFile) {
				return usageErrorf("%s is sent to every validator: keep --operator-key outside it", dir)
			}
			if home.IsTestChainID(chainID) {
				return usageErrorf("--chain-id %s has the form of a test network's, whose nodes sign posts without a token: choose another", chainID)
			}
			validators := make([]home.Contact, len(files))
			for i, file := range files {
				var err error
				if validators[i], err = launch.ReadContact(file); err != nil {
					return err
				}
			}
			operator, err := home.ReadKey(keyFile)
			isNew := errors.Is(err, fs.ErrNotExist)
			if isNew {
				operator = home.NewKey()
			} else if err != nil {
				return err
			}
			charter, err := launch.Assemble(chainID, rules, operator.Public(), validators)
			if err == nil && isNew {
				err = home.WriteKey(keyFile, operator)
			}
			if err != nil {
				return err
			}
			if err := charter.Write(dir); err != nil {
				return err
			}
			if err := home.NoteLaunch(keyFile, charter.Genesis); err != nil {
				cmd.PrintErrf("The launch cannot be noted beside the key (%v), so 'barge order' will ask whether there has been an order.\n", err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The genesis of %s has %d validators and the hash %s.\nIt is dated %s.\nIt registers %d namespaces, and its commons is %s.\nSend %s to each validator. Back up %s with the notes beside it, and show it to nobody.\n",
				chainID, len(validators), charter.Genesis.Hash(), charter.Genesis.Time, len(rules.Registry.Namespaces), rules.Registry.Commons, dir, keyFile)
			if !charter.Genesis.CharterAt(1).Attests() {
				cmd.PrintErrln("Too few contacts have a bls_key, so the chain will have no attestations until a quorum has run 'barge charter rotate'.")
			}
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
	var dir home.Dir
	var folder, api string
	cmd := &cobra.Command{
		Use:     "join",
		GroupID: groupLaunch,
		Short:   "Step 3, each node: complete the home",
		Long: `Join adds the genesis, a configuration and a follower's ticket to the home that
'barge keygen' began. Compare the hash that it prints with the operator's. The
chain starts once all validators run, or a quorum of them after 'barge resume'.
A repeat for the same genesis changes nothing.`,
		Example: "  barge join --home alice --dir charter",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			charter, err := launch.Read(folder)
			if err != nil {
				return err
			}
			h, err := charter.Join(dir, folder, api)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("api") && h.Config.API.Listen != api {
				cmd.PrintErrf("Warning: the node has joined before, and still serves at %s: change api.listen in %s.\n", h.Config.API.Listen, dir.Path(home.ConfigFile))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a %s of %s, whose genesis has the hash %s. Run it with:\n  barge node --home %s\n",
				h.Config.Name, h.Role(), h.Genesis.ChainID, h.Genesis.Hash(), h.Dir)
			return nil
		},
	}
	addHomeFlag(cmd, &dir)
	addCharterFlag(cmd, &folder)
	cmd.Flags().StringVar(&api, "api", home.DefaultConfig().API.Listen, "the `host:port` on which the node serves HTTP")
	return cmd
}

func ticketCommand() *cobra.Command {
	var folder, keyFile string
	cmd := &cobra.Command{
		Use:     "ticket CONTACT",
		GroupID: groupLaunch,
		Short:   "Step 2 for a follower, at any time, the operator: sign its ticket",
		Long: `Ticket reads the contact.json that a follower made with 'barge keygen', and adds a
ticket for that name and public key to the network's folder. Keep the folder: it
is the record of which names are taken. The follower needs a copy of what 'barge
genesis' wrote there and of its ticket, and then runs 'barge join'. No other node
needs a change or a restart.`,
		Example: "  barge ticket --dir charter --operator-key operator.key contacts/edge-7.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			charter, err := launch.Read(folder)
			if err != nil {
				return err
			}
			follower, err := charter.ReadFollower(folder, files[0])
			if err != nil {
				return err
			}
			// The followers that 'barge init' made have their tickets only in their homes.
			isNamesake := func(n devnet.Node) bool {
				var held chain.Ticket
				hasLeft := n.Role == home.Validator && home.HasLeft(charter.Genesis, n.Name)
				return n.Name == follower.Name && !hasLeft && (home.ReadJSON(filepath.Join(folder, n.Home, home.TicketFile), &held) != nil || held.Key != follower.Key)
			}
			if network, err := devnet.Load(folder); err == nil && slices.ContainsFunc(network.Nodes, isNamesake) {
				return fmt.Errorf("%s already has a node named %s: choose another name", folder, follower.Name)
			}
			operator, err := home.ReadKey(cmp.Or(keyFile, filepath.Join(folder, devnet.OperatorKeyFile)))
			if err != nil {
				return fmt.Errorf("--operator-key: %w", err)
			}
			path, err := charter.Admit(folder, operator, follower)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. With it in a copy of the folder, %s can run 'barge join'.\n", path, follower.Name)
			return nil
		},
	}
	addCharterFlag(cmd, &folder)
	cmd.Flags().StringVar(&keyFile, "operator-key", "", "the operator's key `file` (default: the one that 'barge init' left in --dir)")
	cmd.AddCommand(ticketRevokeCommand())
	return cmd
}

func addCharterFlag(cmd *cobra.Command, folder *string) {
	cmd.Flags().StringVar(folder, "dir", "", "the `folder` with the network's genesis.json and contacts.json")
	requireFlags(cmd, "dir")
}

func addContactFlags(cmd *cobra.Command, self *home.Contact) {
	cmd.Flags().StringVar(&self.Name, "name", "", "the node's `name`, of a-z, 0-9 and -")
	cmd.Flags().StringVar(&self.Region, "region", home.DefaultConfig().Region, "a `name` shared by the nodes that are near each other")
	cmd.Flags().StringVar(&self.Address, "address", "", "the `host:port` at which other nodes reach this one")
	requireFlags(cmd, "name", "address")
}

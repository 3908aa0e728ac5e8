package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/token"
)

func init() { register(tokenCommand) }

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "token",
		GroupID: groupRun,
		Short:   "Say which sequencers may post to a node",
		Long: `A node signs no post without a token. Until its first token there are two exceptions: it
signs for anybody if api.open_posts is set, and on a test network for local programs.
A post that its writer has signed needs none.

Changes apply to a running node at once. Each token is a file in the home's
tokens/ that holds only a hash: copy it to other homes to make the token work at
those nodes too.`,
		Example: `  barge token add acme --home f000 --namespace acme-mainnet --share 12
  barge token list --home f000
  barge token revoke acme --home f000`,
	}
	cmd.AddCommand(tokenAddCommand(), tokenListCommand(), tokenRevokeCommand())
	return cmd
}

// onTokens completes a command that works on the tokens of the home that --home names.
func onTokens(cmd *cobra.Command, work func(dir home.Dir, args []string) error) *cobra.Command {
	var dir home.Dir
	addHomeFlag(cmd, &dir)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if _, err := home.ReadConfig(dir); err != nil {
			return fmt.Errorf("--home must name a node's home: %w", err)
		}
		return work(dir, args)
	}
	return cmd
}

func tokenAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME",
		Short:   "Make a token and print its secret, once",
		Example: "  export BARGE_TOKEN=$(barge token add acme --home f000 --namespace acme-mainnet)",
		Args:    cobra.ExactArgs(1),
	}
	namespaces := cmd.Flags().StringSlice("namespace", nil, "a `namespace` that it may post to; repeat it for more")
	share := cmd.Flags().Int("share", 0, "how many of its `blobs` may wait at the node at a time (default four full blocks)")
	requireFlags(cmd, "namespace")
	return onTokens(cmd, func(dir home.Dir, args []string) error {
		if config, err := home.ReadConfig(dir); err == nil && config.API.ExposesTokens() {
			return fmt.Errorf("this node serves plain HTTP on %s, where others could read a token: in %s set api.tls_cert and api.tls_key, or api.plain_tokens behind a proxy that ends TLS",
				config.API.Listen, dir.Path(home.ConfigFile))
		}
		grant := token.Grant{Name: args[0], Share: *share, Grows: !cmd.Flags().Changed("share")}
		if err := updateShare(dir, &grant); err != nil {
			return err
		}
		for _, ns := range *namespaces {
			grant.Namespaces = append(grant.Namespaces, chain.Namespace(ns))
		}
		secret, err := dir.Tokens().Add(grant)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
		}
		return err
	})
}

// updateShare gives a grant the share that it has now.
func updateShare(dir home.Dir, grant *token.Grant) error {
	if !grant.Grows {
		return nil
	}
	g, err := home.ReadGenesis(dir.Path(home.GenesisFile))
	if err == nil {
		grant.Share = grant.ShareUnder(g.NewestCharter())
	}
	return err
}

func tokenListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the tokens, without their secrets",
		Example: "  barge token list --home f000 --json",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return onTokens(cmd, func(dir home.Dir, _ []string) error {
		grants, err := dir.Tokens().List()
		if err != nil {
			return err
		}
		for i := range grants {
			if err := updateShare(dir, &grants[i]); err != nil {
				return err
			}
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(grants)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tSHARE\tNAMESPACES")
		for _, g := range grants {
			fmt.Fprintf(table, "%s\t%d\t%s\n", g.Name, g.Share, g.Namespaces)
		}
		return table.Flush()
	})
}

func tokenRevokeCommand() *cobra.Command {
	return onTokens(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Remove a token from this node",
		Example: "  barge token revoke acme --home f000",
		Args:    cobra.ExactArgs(1),
	}, func(dir home.Dir, args []string) error {
		err := dir.Tokens().Revoke(args[0])
		if errors.Is(err, token.ErrUnknown) {
			return fmt.Errorf("there is no token named %q: see 'barge token list'", args[0])
		}
		return err
	})
}

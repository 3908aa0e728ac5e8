package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(namespaceCommand) }

const changeHelp = `

It returns once the change is in force, three blocks after its own. No node restarts.
Exit codes: 0 done, 1 failed, 2 refused with no effect, 3 not found, 5 no answer in time
(the change may still come into force; running the command again is safe).`

func namespaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "namespace",
		GroupID: groupLaunch,
		Short:   "Say who may write to a namespace, and what share of the chain it has",
		Long: `The registry lists namespaces, each with its writers and a share of the chain's
rate that is reserved for it. All other names are the commons. The registry is on
the chain, and the operator's key changes it.`,
		Example: `  barge namespace keygen acme.key
  barge namespace set acme --writer $KEY --share 0.5 --genesis devnet/genesis.json --operator-key devnet/operator.key
  barge namespace list`,
	}
	cmd.AddCommand(namespaceKeygenCommand(), namespaceKeyCommand(), namespaceSetCommand(), namespaceApplyCommand(), namespaceRemoveCommand(), namespaceCommonsCommand(), namespaceListCommand(), namespaceRestoreCommand())
	return cmd
}

func namespaceKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a writer's private key, and print the public one",
		Long: `Keygen writes a new private key, which only you can read, and has git ignore it by a line in the .gitignore beside it.
Send the operator the public key that it prints, and never the file. 'barge namespace key' prints that again.`,
		Example: "  barge namespace keygen acme.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := home.ReadKey(args[0]); err == nil {
				return fmt.Errorf("%s already exists, and a key is never overwritten: 'barge namespace key %[1]s' prints its public key", args[0])
			}
			key := home.NewKey()
			if err := home.WriteKey(args[0], key); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), key.Public().Printed())
			return err
		},
	}
}

func namespaceKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "key FILE",
		Short:   "Print the public key of a writer's private key",
		Example: "  barge namespace key acme.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := home.ReadKey(args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), key.Public().Printed())
			return err
		},
	}
}

// edit is a change to the registry. It may be applied more than once, each time to a newer registry.
type edit = func(chain.Registry) (chain.Registry, error)

// onRegistry completes a command that changes the registry. parse turns its arguments into the change, and reads each key in them with keys.
func onRegistry(cmd *cobra.Command, parse func(args []string, keys *keyReader) (edit, error)) *cobra.Command {
	return onRegistryByCharter(cmd, func(args []string, keys *keyReader) (editByCharter, error) {
		change, err := parse(args, keys)
		return withoutCharter(change), err
	})
}

func withoutCharter(change edit) editByCharter {
	return func(_ *chain.Charter, r chain.Registry) (chain.Registry, string, error) {
		edited, err := change(r)
		return edited, "", err
	}
}

// editByCharter is an edit that depends on the newest charter. Its warning, if any, is printed once it is in force.
type editByCharter = func(*chain.Charter, chain.Registry) (_ chain.Registry, warning string, _ error)

func onRegistryByCharter(cmd *cobra.Command, parse func(args []string, keys *keyReader) (editByCharter, error)) *cobra.Command {
	var flags clientFlags
	flags.add(cmd)
	flags.addTimeout(cmd, 2*time.Minute)
	keyFile := cmd.Flags().String("operator-key", "", "the operator's key `file`")
	requireFlags(cmd, "operator-key")
	cmd.Long += changeHelp
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var keys keyReader
		change, err := parse(args, &keys)
		if err != nil {
			return exitError{exitUsage, err}
		}
		operator, err := home.ReadKey(*keyFile)
		if err != nil {
			return usageErrorf("--operator-key: %w", err)
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			// An edit that does not apply still takes the next number. A change that has timed out could otherwise take it, and make the refusal false.
			var refusal error
			var warning string
			var replaced chain.Registry
			r, err := c.ChangeRegistry(ctx, operator, func(r chain.Registry) (chain.Registry, error) {
				replaced = r
				if err := flags.checkBare(ctx, c, &r, keys.bare); err != nil {
					return r, err
				}
				var edited chain.Registry
				if edited, warning, refusal = change(c.Genesis().NewestCharter(), r); refusal != nil {
					return r, nil
				}
				return edited, flags.checkUse(ctx, cmd, c, &r, &edited)
			})
			if err == nil {
				keepRegistries(cmd, *keyFile, c.Genesis(), r, &replaced)
			}
			if err = cmp.Or(err, refusal); err != nil {
				return err
			}
			if warning != "" {
				cmd.PrintErrln("Warning:", warning)
			}
			return printEffect(func() error {
				return flags.printLine(cmd, client.NewNamespaces(c.Genesis(), r), fmt.Sprintf("Registry %d is in force.", r.Sequence))
			})
		})
	}
	return cmd
}

func namespaceSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Register a namespace, replace its writers and share, or make it ordered",
		Long: `Set registers a namespace. A writer is a public key: one from 'barge namespace keygen',
or the key in the status of a node that is to sign for its own clients.

With --ordered it takes only numbered records from then on, from one appender at a time.
That cannot be undone, so a namespace that has blobs also needs --yes. One that is
registered needs no --writer and no --share.`,
		Example: `  barge namespace set acme --writer $KEY --share 0.5 --genesis genesis.json --operator-key operator.key
  barge namespace set acme --ordered --genesis genesis.json --operator-key operator.key`,
		Args: cobra.ExactArgs(1),
	}
	writers := cmd.Flags().StringSlice("writer", nil, "a public `key`, beginning with bargepub_, that may sign its posts; repeat it for more")
	share := cmd.Flags().String("share", "", "the `rate` that is reserved for it, in blobs a second, such as 0.5")
	ordered := cmd.Flags().Bool("ordered", false, "take only records, in order and once each, for good")
	addYesFlag(cmd)
	cmd.PreRun = func(*cobra.Command, []string) {
		if flags := cmd.Flags(); !flags.Changed("ordered") || flags.Changed("writer") || flags.Changed("share") {
			requireFlags(cmd, "writer", "share")
		}
	}
	return onRegistryByCharter(cmd, func(args []string, keys *keyReader) (_ editByCharter, err error) {
		n := chain.Registration{Name: chain.Namespace(args[0]), Writers: make([]chain.PublicKey, len(*writers))}
		order := func(r chain.Registry) (chain.Registry, error) {
			switch _, isRegistered := r.Lookup(n.Name); {
			case !isRegistered:
				return r, fmt.Errorf("%w: %s is not registered: give --writer and --share too", client.ErrNotFound, n.Name)
			case *ordered:
				return r.Ordering(n.Name), nil
			case cmd.Flags().Changed("ordered") && r.IsOrdered(n.Name):
				return r, usageErrorf("%s is ordered, and that cannot be undone", n.Name)
			}
			return r, nil
		}
		if !cmd.Flags().Changed("share") {
			return withoutCharter(order), n.Name.Validate()
		}
		for i, writer := range *writers {
			if n.Writers[i], err = keys.read(writer); err != nil {
				return nil, fmt.Errorf("--writer: %w; 'barge namespace key FILE' prints the public key of a key's file", err)
			}
		}
		if n.Share, err = chain.ParseRate(*share); err != nil {
			return nil, fmt.Errorf("--share: %w", err)
		}
		return func(_ *chain.Charter, r chain.Registry) (chain.Registry, string, error) {
			edited, err := order(r.With(n))
			return edited, nameDropped(r, n), err
		}, n.Name.Validate()
	})
}

// nameDropped lists the writers that a new registration takes away, so that the operator can give them back.
func nameDropped(r chain.Registry, n chain.Registration) (warning string) {
	old, _ := r.Lookup(n.Name)
	for _, key := range old.Writers {
		if !slices.Contains(n.Writers, key) {
			warning = cmp.Or(warning, "these keys can no longer post to "+string(n.Name)+":") + " " + key.Printed()
		}
	}
	return warning
}

func namespaceRemoveCommand() *cobra.Command {
	return onRegistry(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Return a namespace to the commons",
		Long:    "Remove frees a namespace's share. Its blobs stay, and while the commons is open anybody can post to the name.\nAn ordered namespace keeps its position, and takes no posts until it is registered again.",
		Example: "  barge namespace remove acme --genesis genesis.json --operator-key operator.key",
		Args:    cobra.ExactArgs(1),
	}, func(args []string, _ *keyReader) (edit, error) {
		name := chain.Namespace(args[0])
		return func(r chain.Registry) (chain.Registry, error) {
			if _, ok := r.Lookup(name); !ok {
				return r, fmt.Errorf("%w: %s is not registered; see 'barge namespace list'", client.ErrNotFound, name)
			}
			return r.Without(name), nil
		}, name.Validate()
	})
}

func namespaceCommonsCommand() *cobra.Command {
	return onRegistry(&cobra.Command{
		Use:   "commons open|closed|RATE",
		Short: "Set the rule for the names that are not registered",
		Long: `An open commons has whatever share no namespace has reserved. One with a rate has that
share, which namespaces cannot take. A closed one refuses every post.`,
		Example: "  barge namespace commons 0.5 --genesis genesis.json --operator-key operator.key",
		Args:    cobra.ExactArgs(1),
	}, func(args []string, _ *keyReader) (edit, error) {
		var commons chain.Commons
		err := commons.UnmarshalText([]byte(args[0]))
		return func(r chain.Registry) (chain.Registry, error) {
			r.Commons = commons
			return r, nil
		}, err
	})
}

func ticketRevokeCommand() *cobra.Command {
	return onRegistryByCharter(&cobra.Command{
		Use:   "revoke KEY",
		Short: "Have every node drop a follower",
		Long: `Revoke voids the ticket of the follower that has a public key, which is in its ticket and
its status. Every node ends its session with it and refuses it from then on, also as a
writer. To come back, the follower needs a new key and a new ticket.

A validator that a charter has removed is a follower too. 'barge charter propose --remove'
prints its key, and so does 'barge charter show' until it has left. Any of its network
keys revokes them all, also those that it has rotated to since. A retired key of a
validator that has not left is revoked alone, and the validator stays.`,
		Example: "  barge ticket revoke $KEY --genesis genesis.json --operator-key operator.key",
		Args:    cobra.ExactArgs(1),
	}, func(args []string, keys *keyReader) (editByCharter, error) {
		key, err := keys.read(args[0])
		if err == nil && key == (chain.PublicKey{}) {
			err = errors.New("all zeros is no key") // It would be listed for good, and a registry's file may not have it.
		}
		return func(ch *chain.Charter, r chain.Registry) (chain.Registry, string, error) {
			edited, warning := revokeHolder(ch, r, key)
			return edited, warning, nil
		}, err
	})
}

// revokeHolder revokes a key, and every other network key of a leaver that has had it.
// A validator's retired key is revoked too, since nodes of earlier releases admit it until then. The chain itself refuses its present key.
func revokeHolder(ch *chain.Charter, r chain.Registry, key chain.PublicKey) (_ chain.Registry, warning string) {
	keys := []chain.PublicKey{key}
	for _, line := range ch.LinesWith(key) {
		if i := ch.IndexOf(line[len(line)-1]); i >= 0 {
			warning = ch.Validators[i].Name + " stays a validator, with a newer key. To shut it out too, repeat this once a charter has removed it."
		} else {
			keys = append(keys, line...)
		}
	}
	for _, key := range keys {
		r = r.Revoking(key)
	}
	return r, warning
}

func namespaceListCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "Show the registry in force, and what each namespace uses",
		Example: "  barge namespace list --json | jq .namespaces",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
				r, err := c.Registry(ctx)
				if err != nil {
					return err
				}
				described := client.NewNamespaces(c.Genesis(), r)
				if described.Usage, err = c.Usage(ctx); err != nil {
					return err
				}
				return flags.printLine(cmd, described, describeNamespaces(described)+"\n\n"+describeUsage(described.Usage))
			})
		},
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 30*time.Second)
	return cmd
}

func describeNamespaces(d client.Namespaces) string {
	var b strings.Builder
	fmt.Fprintf(&b, "Registry %d. Shares are in blobs a second, of the chain's %s.\n", d.Sequence, d.ChainRate)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSHARE\tWRITERS")
	for _, n := range d.Namespaces {
		var writers []string
		for _, key := range n.Writers {
			writers = append(writers, key.Printed())
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", n.Name, n.Share, strings.Join(writers, " "))
	}
	writers := "none: it is closed"
	if d.Commons.IsOpen() {
		writers = "every member"
	}
	fmt.Fprintf(table, "(commons)\t%s\t%s\n", d.CommonsShare, writers)
	_ = table.Flush() // Writing to memory cannot fail.
	for _, name := range d.Ordered {
		fmt.Fprintf(&b, "ordered: %s\n", name)
	}
	for _, key := range d.Revoked {
		fmt.Fprintf(&b, "revoked: %s\n", key.Printed())
	}
	return strings.TrimSuffix(b.String(), "\n")
}

func describeUsage(all []client.Usage) string {
	var b strings.Builder
	fmt.Fprintln(&b, "Usage since the node started, and of the share in the last minute. Posts are those that entered there.")
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tBLOBS\tBYTES\tSHARE USED\tSAVED\tREFUSED\tWAIT P50\tP99")
	for _, u := range all {
		used, waits, refused := "-", "-\t-", uint64(0)
		if u.ShareUsed != nil {
			used = fmt.Sprintf("%.0f%%", 100**u.ShareUsed)
		}
		if u.Saved > 0 {
			waits = fmt.Sprintf("%.2f s\t%.2f s", u.WaitP50, u.WaitP99)
		}
		for _, count := range u.Refusals {
			refused += count
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d\t%d\t%s\n", u.Name, u.Blobs, u.Bytes, used, u.Saved, refused, waits)
	}
	_ = table.Flush() // Writing to memory cannot fail.
	return strings.TrimSuffix(b.String(), "\n")
}

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func charterRotateCommand() *cobra.Command {
	var flags clientFlags
	var dir home.Dir
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Replace one validator's voting key",
		Long: `Rotate makes a new voting key in the home's keys/, and has the old one sign the change.
It needs no approval, and the node may be running. If the validator has a signer, give it
the signer's home and --node. A network key that votes too, as a genesis has it, is replaced as well.
If that key is a registered writer, it first waits until the operator has registered the new one.

It returns once the new keys are in force, which takes 64 heights. Rotations are announced
together, once in 1,024 heights at most, so it may first wait for that. Run again, it only
waits for a rotation that is under way. If that keeps the network key, --network-key then
makes another. Back up keys/ afterwards.` + charterExitHelp,
		Example: "  barge charter rotate --home /var/lib/barge --node http://127.0.0.1:7001",
		Args:    cobra.NoArgs,
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 30*time.Minute)
	addHomeFlag(cmd, &dir)
	both := cmd.Flags().Bool("network-key", false, "replace the network key too, as after a break-in at the node")
	stopsWriting := cmd.Flags().Bool("stop-writing", false, "do not wait until the new network key is a writer; --network-key does not either")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		h, err := home.Load(dir)
		if err != nil {
			return usageErrorf("--home: %w", err)
		}
		if h.Config.Signer.Address != "" {
			return usageErrorf("the signer at %s has this validator's voting key: run this on its home", h.Config.Signer.Address)
		}
		if err := flags.actAs(cmd, dir); err != nil {
			return err
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			if c.Genesis().Hash() != h.Genesis.Hash() {
				return usageErrorf("%s is a home of another chain than that of --genesis", dir)
			}
			h.Genesis = c.Genesis()
			r := rotator{cmd: cmd, client: c, home: h, replacesBoth: *both, keepsWriting: !*both && !*stopsWriting}
			member, err := r.run(ctx)
			if err != nil && ctx.Err() != nil && (r.note != nil || r.said != "") {
				return exitError{exitTryAgain, fmt.Errorf("stopped waiting, but the new keys may still come into force: back up %s now, and run this again to see it through", dir.Path(home.KeysFolder))}
			} else if err != nil {
				return err
			}
			if err := h.RenewContact(); err != nil {
				cmd.PrintErrf("Warning: %s still has the old keys: %v\n", dir.Path(home.ContactFile), err)
			}
			return printEffect(func() error {
				return flags.printLine(cmd, member, fmt.Sprintf("%s now votes with the key %s. Back up %s.", member.Name, member.VotingKey.Printed(), dir.Path(home.KeysFolder)))
			})
		})
	}
	return cmd
}

// rotator sees one rotation through.
type rotator struct {
	cmd          *cobra.Command
	client       *client.Client
	home         *home.Home
	replacesBoth bool
	keepsWriting bool

	note *chain.Change // nil until this run has made keys
	said string
}

const rotationPoll = 250 * time.Millisecond

// run returns the validator once its voting key is another than it was, and its network key too if that is to be replaced.
func (r *rotator) run(ctx context.Context) (client.CharterMember, error) {
	var old, oldNetwork chain.PublicKey
	for name := r.home.Config.Name; ; time.Sleep(rotationPoll) {
		shown, err := r.client.Charters(ctx)
		if err != nil {
			return client.CharterMember{}, err
		}
		newest, inForce := r.home.Charter(), slices.IndexFunc(shown.InForce.Validators, func(v client.CharterMember) bool { return v.Name == name })
		if inForce < 0 || newest.IndexOfName(name) < 0 {
			return client.CharterMember{}, usageErrorf("%s is not a validator under charter %d, or under the one that is pending", name, shown.InForce.Number)
		}
		now, next := shown.InForce.Validators[inForce], newest.Validators[newest.IndexOfName(name)]
		voting, err := r.home.VotingKey(next.VotingKey)
		if err != nil {
			return now, usageErrorf("charter %d: %w", newest.Number, err)
		}
		if old == (chain.PublicKey{}) {
			old, oldNetwork = now.VotingKey, now.Key
		}
		switch {
		case now.VotingKey != old && r.replacesBoth && now.Key == oldNetwork:
			r.say("An earlier rotation has replaced only the voting key, so another follows.")
			old, r.note = now.VotingKey, nil
		case now.VotingKey != old && r.home.MayHaveBeenAtNode(now.VotingKey):
			r.say("An earlier rotation has brought a voting key that may have been at the node, so another follows.")
			old, r.note = now.VotingKey, nil
		case now.VotingKey != old:
			return now, nil
		case next.VotingKey != old:
			r.say("The new keys are announced, and in force from height %d.", newest.From)
		case slices.Contains(shown.Rotations, name):
			r.say("The new keys are on record, and can be announced from height %d.", max(newest.NextRotation(), newest.From))
		default:
			if err := r.submit(ctx, next, voting, shown.Era); err != nil {
				return now, err
			}
		}
	}
}

func (r *rotator) say(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); line != r.said {
		r.said = line
		r.cmd.PrintErrln(line)
	}
}

// submit puts the rotation on record, or does so again. The new keys stay even if it is refused, since a node could lie about that.
func (r *rotator) submit(ctx context.Context, member chain.Member, old chain.PrivateKey, era chain.Era) error {
	isRepeat := r.note != nil
	if !isRepeat {
		network, err := r.networkKey(ctx, member)
		if err != nil {
			return err
		}
		if network, err = r.awaitWriter(ctx, member.Key, network); err != nil {
			return err
		}
		tip, err := r.client.LatestBrief(ctx)
		if err != nil {
			return err
		}
		voting, err := r.home.AddVotingKey()
		if err != nil {
			return err
		}
		g := r.home.Genesis
		r.note = &chain.Change{Era: era, Rotations: []chain.Rotation{g.SignRotation(old, g.SignReadiness(member.Name, network, voting, tip.Header().Anchor()))}}
	}
	err := r.client.SubmitChange(ctx, r.note)
	if isRepeat && err != nil && r.client.SyncCharters(ctx) == nil && r.home.Charter().IndexOfVoter(old.Public()) < 0 {
		return nil // It has just been announced.
	}
	return refusedChange(err)
}

// awaitWriter returns a network key with which the node could sign for all its namespaces: the given one, or an earlier run's.
// If it is not to wait, it names those that the node loses.
func (r *rotator) awaitWriter(ctx context.Context, old chain.PublicKey, key chain.PrivateKey) (chain.PrivateKey, error) {
	for said := ""; ; time.Sleep(rotationPoll) {
		if earlier, found := r.awaitedKey(ctx); found && said != "" {
			key = earlier
		}
		next := key.Public()
		registry, err := r.client.Registry(ctx)
		if err != nil && said != "" {
			return key, exitError{exitTryAgain, fmt.Errorf("no key is replaced yet: have the operator add %s as a writer of %s, and run this again (%w)", next.Printed(), said, err)}
		} else if err != nil {
			return key, err
		}
		var lost []string
		for _, namespace := range registry.Namespaces {
			if namespace.HasWriter(old) && !namespace.HasWriter(next) {
				lost = append(lost, string(namespace.Name))
			}
		}
		switch names := strings.Join(lost, ", "); {
		case names == "":
			return key, nil
		case !r.keepsWriting:
			r.cmd.PrintErrf("Warning: this node's key is a writer of %s. Have the operator add %s now, or the node will refuse its unsigned posts.\n", names, next.Printed())
			return key, nil
		case names != said:
			said = names
			r.cmd.PrintErrf("This node's key is a writer of %s. Waiting until the operator has added %s there. To rotate without that, use --stop-writing.\n", names, next.Printed())
		}
	}
}

// networkKey returns the one that the validator is to have. A signer's node must have been given it beforehand.
func (r *rotator) networkKey(ctx context.Context, member chain.Member) (chain.PrivateKey, error) {
	h := r.home
	if !r.replacesBoth && member.Key != member.VotingKey {
		key := h.NetworkKeyUnder(h.Charter())
		if key.Public() != member.Key {
			return key, usageErrorf("%s lacks the network key %s: put it back, or replace it with --network-key", h.Dir, member.Key)
		}
		return key, nil
	}
	if h.Config.Signer.Listen == "" {
		if key, found := r.awaitedKey(ctx); found {
			return key, nil
		}
		return h.Dir.AddKey(home.Network)
	}
	if spare, found := h.SpareNetworkKey(); found && !r.replacesBoth {
		return spare, nil
	}
	key, isNew, err := h.FreshNetworkKey(func(path string) {
		r.cmd.PrintErrf("Making %s, which the node needs before you run this again.\n", path)
	})
	if err == nil && isNew {
		err = usageErrorf("the node needs the new network key first: copy %s into its %s/, and run this again", h.Dir.KeyPath(home.Network, key.Public()), home.KeysFolder)
	}
	return key, err
}

// awaitedKey returns the one that an earlier run has made, if the operator has registered it since.
func (r *rotator) awaitedKey(ctx context.Context) (_ chain.PrivateKey, found bool) {
	registry, err := r.client.Registry(ctx)
	if err != nil || r.replacesBoth || r.home.Config.Signer.Listen != "" { // After a break-in no key of the home will do, and a signer's node may lack it.
		return chain.PrivateKey{}, false
	}
	for _, namespace := range registry.Namespaces {
		for _, writer := range namespace.Writers {
			key, err := home.ReadKey(r.home.Dir.KeyPath(home.Network, writer))
			if _, wasUsed := r.home.Charter().NameOf(writer); err == nil && !wasUsed {
				return key, true
			}
		}
	}
	return chain.PrivateKey{}, false
}

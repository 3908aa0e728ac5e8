package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/version"
)

type proposeFlags struct {
	clientFlags
	operatorKey      string
	sponsor          home.Dir
	add, remove, set []string
}

func charterProposeCommand() *cobra.Command {
	var f proposeFlags
	cmd := &cobra.Command{
		Use:   "propose",
		Short: "Propose a new charter, and print its id",
		Long: `Propose puts a new charter on record, for the validators to approve, and prints its id.

--add takes the contact file that 'barge keygen' has made. Run that node as a follower
first: it must show that it follows the chain before the charter is announced. To replace
a key that is lost, remove the validator and add the new contact.

--set takes any of these:
  max_blobs=N  block_bytes=SIZE   block_bytes follows max_blobs unless it has been set
  retention=DURATION              for new blocks; older ones keep theirs, and expire first
  power.NAME=N                    1 for a newcomer
  operator=CONSENT                as 'barge charter consent' prints it for the new key
  tickets=void or keep            for those of earlier operators' keys; operator= needs one
  version=N  release=NAME         needs five sixths of the power

At version 1, raising a retention of under an hour also goes to version 2, under which the
retry window follows it. Upgrade all clients first, or keep the short window with version=1.

A ticket has no date, so an old key whose tickets are kept can still make new ones. Keep them
only if nobody else can have that key, or until the followers have new ones. Then void them.

If the operator's key is lost, a validator can propose another with --home in place of
--operator-key. That also approves it, and nothing else can be changed that way.` + charterExitHelp,
		Example: `  barge charter propose --genesis genesis.json --operator-key operator.key --add v4.json --remove v0
  barge charter propose --genesis genesis.json --operator-key operator.key --set max_blobs=4096 --set block_bytes=64MiB`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.sponsor != "" {
				if err := f.actAs(cmd, f.sponsor); err != nil {
					return err
				}
			}
			return f.run(cmd, func(ctx context.Context, c *client.Client) error { return f.propose(ctx, cmd, c) })
		},
	}
	f.clientFlags.add(cmd)
	f.addTimeout(cmd, 2*time.Minute)
	cmd.Flags().StringVar(&f.operatorKey, "operator-key", "", "the operator's key `file`")
	cmd.Flags().StringVar((*string)(&f.sponsor), "home", "", "a validator's `folder`, to replace the operator's key without it")
	cmd.Flags().StringArrayVar(&f.add, "add", nil, "the contact `file` of a new validator; repeat it for more")
	cmd.Flags().StringSliceVar(&f.remove, "remove", nil, "the `name` of a validator that leaves; repeat it for more")
	cmd.Flags().StringArrayVar(&f.set, "set", nil, "a `setting=value`; repeat it for more")
	cmd.MarkFlagsOneRequired("operator-key", "home")
	cmd.MarkFlagsMutuallyExclusive("operator-key", "home")
	return cmd
}

func (f *proposeFlags) propose(ctx context.Context, cmd *cobra.Command, c *client.Client) error {
	shown, err := c.Charters(ctx)
	if err != nil {
		return err
	}
	ch := c.Genesis().NewestCharter()
	draft := ch.Propose(shown.Era)
	if err := f.edit(ch, &draft); err != nil {
		return exitError{exitUsage, err}
	}
	f.moveRetryWindow(ch, &draft)
	note, err := f.sign(ch, draft)
	if err != nil {
		return err
	}
	next, err := ch.Preview(note.Proposal, chain.Occasion{Height: shown.Height + 1, Era: shown.Era})
	if err != nil {
		return usageErrorf("the charter is refused, and nothing has changed: %w", err)
	}
	if f.operatorKey != "" && changesQuorums(ch, next) { // The note comes first, since a proposal may be on record although the command fails.
		if err := home.WriteJSON(f.operatorKey+proposedSuffix, proposed{ch.Genesis.Hash(), next.Number, shown.Era}); err != nil {
			cmd.PrintErrf("This proposal cannot be noted (%v). So run 'barge charter show' once it is in force, or a later order will not know of it.\n", err)
		}
	}
	if err := c.SubmitChange(ctx, note); err != nil {
		return refusedChange(err)
	}
	id := note.Proposal.ID()
	cmd.PrintErrf("The proposal is on record. It would:\n%sEach validator approves it with: barge charter approve %s --home HOME\n", listChanges(client.Differences(ch, next)), id)
	for _, v := range ch.Validators {
		if next.IndexOf(v.Key) < 0 {
			cmd.PrintErrf("If the key of %s is lost or stolen, run this once the charter is in force: barge ticket revoke %s --genesis %s --operator-key %s\n", v.Name, v.Key.Printed(), f.genesis, f.operatorKey)
		}
	}
	return printEffect(func() error { return f.printLine(cmd, map[string]any{"id": id}, id.String()) })
}

// moveRetryWindow raises a proposal's version, unless that was set, if the retry window would otherwise not follow a new retention.
func (f *proposeFlags) moveRetryWindow(ch *chain.Charter, m *chain.Motion) {
	isSet := slices.ContainsFunc(f.set, func(setting string) bool { return strings.HasPrefix(setting, "version=") })
	if !isSet && m.Version < chain.MovingWindowVersion && m.Retention != ch.Retention && ch.RetryWindow() < min(chain.MaxRetryWindow, m.Retention.Duration) {
		if m.Version = chain.MovingWindowVersion; m.Release == ch.Release {
			m.Release = version.String()
		}
	}
}

// refusedChange gives a stale change the exit code of any other that has had no effect.
func refusedChange(err error) error {
	if errors.Is(err, client.ErrStale) {
		return usageErrorf("%v", err)
	}
	return err
}

func (f *proposeFlags) sign(ch *chain.Charter, draft chain.Motion) (*chain.Change, error) {
	if f.sponsor != "" {
		h, err := home.Load(f.sponsor)
		if err != nil {
			return nil, usageErrorf("--home: %w", err)
		}
		approval, err := approveAs(h, ch.Genesis, &draft)
		return &chain.Change{Era: draft.Era, Proposal: &draft, Approvals: []chain.Approval{approval}}, err
	}
	operator, err := home.ReadKey(f.operatorKey)
	if err != nil {
		return nil, usageErrorf("--operator-key: %w", err)
	} else if operator.Public() != ch.Operator {
		return nil, usageErrorf("--operator-key: %s is not the key of this chain's operator", f.operatorKey)
	}
	return &chain.Change{Era: draft.Era, Proposal: ch.SignMotion(operator, draft)}, nil
}

func indexOfMember(m *chain.Motion, name string) int {
	return slices.IndexFunc(m.Validators, func(v chain.Member) bool { return v.Name == name })
}

func (f *proposeFlags) edit(ch *chain.Charter, m *chain.Motion) error {
	if len(f.add)+len(f.remove)+len(f.set) == 0 {
		return errors.New("say what is to change, with --add, --remove or --set")
	}
	for _, name := range f.remove {
		i := indexOfMember(m, name)
		if i < 0 {
			return fmt.Errorf("--remove: no validator has the name %q", name)
		}
		m.Validators = slices.Delete(m.Validators, i, i+1)
	}
	for _, file := range f.add {
		member, err := readNewcomer(file, slices.Concat(f.ticketedKeys(), ch.KeysNamed(&ch.FirstRegistry)))
		if err != nil {
			return fmt.Errorf("--add: %w", err)
		}
		if ch.LastKey(member.Key) != member.Key || ch.HasReplacedVoter(member.VotingKey) {
			return fmt.Errorf("--add: a rotation has retired a key in %s: use the contact.json that is now in that home, or in its signer's if it has one, or make a new home", file)
		}
		m.Validators = append(m.Validators, member)
	}
	settings := map[string]string{}
	for _, setting := range f.set {
		name, value, ok := strings.Cut(setting, "=")
		if _, isRepeat := settings[name]; !ok || isRepeat {
			return fmt.Errorf("--set %s: give each setting once, as name=value", setting)
		}
		settings[name] = value
	}
	followsBlobs := settings["block_bytes"] == "" && m.BlockBytes == min(m.MaxBlobs*chain.MaxBlobSize, chain.MaxBytesPerBlock)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := setInCharter(m, name, settings[name]); err != nil {
			return fmt.Errorf("--set %s=%s: %w", name, settings[name], err)
		}
	}
	if m.Operator != ch.Operator && settings["tickets"] == "" {
		return errors.New("say what becomes of the old key's tickets: --set tickets=void shuts their followers out until they have new ones, and --set tickets=keep also lets whoever has the old key admit more")
	}
	if followsBlobs {
		m.BlockBytes = min(m.MaxBlobs*chain.MaxBlobSize, chain.MaxBytesPerBlock)
	}
	return nil
}

func setInCharter(m *chain.Motion, name, value string) (err error) {
	number := func(bits int) uint64 {
		n, failure := strconv.ParseUint(value, 10, bits)
		if failure != nil {
			err = fmt.Errorf("give a whole number below %d", uint64(1)<<bits)
		}
		return n
	}
	validator, isPower := strings.CutPrefix(name, "power.")
	switch {
	case isPower && indexOfMember(m, validator) < 0:
		return fmt.Errorf("no validator has the name %q", validator)
	case isPower:
		m.Validators[indexOfMember(m, validator)].Power = number(41)
	case name == "max_blobs":
		m.MaxBlobs = int(number(31))
	case name == "block_bytes":
		m.BlockBytes, err = parseBlockBytes(value)
	case name == "retention":
		m.Retention.Duration, err = chain.ParseDuration(value)
	case name == "operator":
		var consent chain.Consent
		if consent.UnmarshalText([]byte(value)) != nil {
			return errors.New("give what 'barge charter consent --genesis FILE --operator-key NEW.key' prints, which shows that somebody holds the key")
		}
		m.Appoint(consent)
	case name == "tickets" && (value == "void" || value == "keep"):
		m.VoidsTickets = value == "void"
	case name == "tickets":
		return errors.New("give void or keep")
	case name == "version":
		m.Version = chain.Version(number(8))
	case name == "release":
		m.Release = value
	default:
		return errors.New("there is no such setting: see --help. The interval, the pace and the clock bound are fixed for the chain's life")
	}
	return err
}

// readNewcomer gives a contact its one key for both uses, as a genesis does, unless the file also has a voting_key.
func readNewcomer(file string, known []chain.PublicKey) (chain.Member, error) {
	var contact home.Candidate
	if err := home.ReadJSON(file, &contact); err != nil {
		return chain.Member{}, err
	}
	if err := cmp.Or(contact.Validate(), contact.CheckNoSecret(known...)); err != nil {
		return chain.Member{}, fmt.Errorf("%s: %w", file, err)
	}
	if err := contact.BLSKey.CheckProof(nil, contact.BLSProof); err != nil && !contact.BLSKey.IsZero() {
		return chain.Member{}, fmt.Errorf("%s: %w", file, err)
	}
	return chain.Member{Name: contact.Name, Key: contact.Key, VotingKey: contact.Voter(), BLSKey: contact.BLSKey, Power: 1}, nil
}

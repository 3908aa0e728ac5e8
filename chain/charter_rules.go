package chain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// RotationEvery is the least number of heights between two announcements of rotations.
// So a validator that is to be removed can put that off by [CharterDelay] heights, and no more.
const RotationEvery = 1024

// MaxChosenValidators is the most that a proposal may list. An announcement that replaces them all must fit one blob.
const MaxChosenValidators = 200

// ErrStaleChange is wrapped by the error for a change to the charter that the chain has passed by.
var ErrStaleChange = errors.New("the change is stale")

// ErrLacksApprovals is why most open proposals cannot be announced.
var ErrLacksApprovals = errors.New("the proposal lacks approvals")

// Occasion is what the announcement of a charter is judged by, besides the charter in force. It follows from the committed blocks.
type Occasion struct {
	Height     uint64        // of the block that would carry it
	Uptime     time.Duration // at the block below it
	Era        Era
	Heard      Set         // the validators that the last few headers list
	Registries []*Registry // the one in force, and any that is pending
	// HashAt returns that of a block below the height, or of the genesis for 0. It is zero if the node lacks that header.
	HashAt func(height uint64) Hash
}

// follows reports whether a block is one of so many below the occasion's.
func (at Occasion) follows(height uint64, hash Hash, within uint64) bool {
	return height < at.Height && at.Height-height <= within && !hash.IsZero() && at.HashAt(height) == hash
}

// apply returns the charter that a change would make of ch, if the block at a height announced it. It checks the content, and no signature.
func (ch *Charter) apply(c *Change, height uint64) (*Charter, error) {
	next := &Charter{
		Genesis: ch.Genesis, Number: ch.Number + 1, From: height + CharterDelay, Validators: slices.Clone(ch.Validators),
		MaxBlobs: ch.MaxBlobs, BlockBytes: ch.BlockBytes, Retention: ch.Retention, Operator: ch.Operator, Version: ch.Version, Release: ch.Release,
		previous: ch, approved: ch.approved, rotatedAt: ch.rotatedAt, issuers: ch.issuers, former: ch.former,
	}
	var err error
	switch {
	case !c.Announces || (c.Proposal == nil) == (len(c.Rotations) == 0):
		return nil, errors.New("an announcement has either a proposal or rotations")
	case c.Proposal != nil:
		err = next.adopt(c.Proposal)
	default:
		next.rotatedAt, err = height, next.rotate(c.Rotations)
	}
	if err == nil {
		err = next.indexMembers()
	}
	if err == nil {
		err = next.checkAttestsOn()
	}
	if err != nil {
		return nil, err
	}
	next.shortestRetention, next.earlierWindow = min(ch.shortestRetention, next.Retention.Duration), ch.LongestRetryWindow()
	if slices.ContainsFunc(ch.Validators, func(v Member) bool { return next.IndexOf(v.Key) < 0 }) {
		next.former = map[PublicKey]string{}
		maps.Copy(next.former, ch.former)
		for _, v := range ch.Validators {
			next.former[v.Key] = v.Name
		}
	}
	return next, nil
}

func (ch *Charter) adopt(m *Motion) error {
	switch old := ch.previous; {
	case len(m.Validators) < 1 || len(m.Validators) > max(MaxChosenValidators, len(old.Validators)):
		return fmt.Errorf("there must be 1 to %d validators", MaxChosenValidators)
	case m.Retention.Duration < max(ch.Genesis.RetryWindow(), ch.BlockInterval.Duration): // A repeated post must not get the receipt of an expired blob.
		return fmt.Errorf("retention cannot fall below the first retry window of %s, or the block interval", ch.Genesis.RetryWindow())
	case m.Retention.Duration%time.Millisecond != 0 || m.Retention.Duration > latestPostTime:
		return errors.New("retention must be whole milliseconds, and at most 200 years")
	case m.Version < old.Version:
		return fmt.Errorf("the version cannot fall below %d", old.Version)
	case m.Version > old.Version && m.Release == "" || len(m.Release) > 64 || strings.ContainsFunc(m.Release, func(r rune) bool { return !unicode.IsPrint(r) || r > unicode.MaxASCII }):
		return errors.New("a new version must name the release that it needs, in at most 64 printable characters")
	case m.VoidsTickets && m.Operator == old.Operator && len(old.issuers) == 1:
		return errors.New("only the tickets of an earlier operator's key can be voided")
	case m.Operator != old.Operator && m.Operator.Validate() != nil:
		return fmt.Errorf("the operator: %w", m.Operator.Validate())
	}
	limits := ch.Params
	limits.MaxBlobs, limits.BlockBytes = m.MaxBlobs, max(1, m.BlockBytes) // Zero would stand for the default.
	if err := limits.validate(); err != nil {
		return err
	}
	ch.MaxBlobs, ch.BlockBytes, ch.Retention, ch.Operator, ch.Version, ch.Release = m.MaxBlobs, m.BlockBytes, m.Retention, m.Operator, m.Version, m.Release
	if ch.approved = ch; m.VoidsTickets {
		ch.issuers = nil
	}
	if !slices.Contains(ch.issuers, m.Operator) {
		ch.issuers = append([]PublicKey{m.Operator}, ch.issuers...)
	}
	ch.Validators = slices.Clone(m.Validators)
	for i, v := range m.Validators {
		if v.hasKeys() {
			if err := v.validateKeys(); err != nil {
				return err
			}
		} else if j := ch.previous.IndexOfName(v.Name); j >= 0 {
			ch.Validators[i] = ch.previous.Validators[j]
			ch.Validators[i].Power = v.Power
		} else {
			return fmt.Errorf("%s is not a validator yet, and so needs keys", v.Name)
		}
	}
	return nil
}

func (ch *Charter) rotate(rotations []Rotation) error {
	last := -1
	for _, r := range rotations {
		i := ch.previous.IndexOfName(r.Member.Name)
		if i <= last {
			return errors.New("rotations must be of validators, in order, each once")
		}
		if err := r.Member.validateKeys(); err != nil {
			return err
		}
		ch.Validators[i], last = r.Member, i
		ch.Validators[i].Power = ch.previous.Validators[i].Power
	}
	return nil
}

func (v Member) validateKeys() error {
	if err := cmp.Or(v.Key.Validate(), v.VotingKey.Validate()); err != nil {
		return fmt.Errorf("the validator %s: %w", v.Name, err)
	}
	return nil
}

// Preview returns the charter that a proposal would make of ch, after checking all of it that no approval could repair.
// The result has no ID and no first height.
func (ch *Charter) Preview(m *Motion, at Occasion) (*Charter, error) {
	switch err := ch.checkProposer(m, at.Era); {
	case err != nil:
		return nil, err
	case !m.IsSigned() && ch.CharterNumbered(m.Seen).HasExpiredBy(at.Height, at.Uptime):
		return nil, fmt.Errorf("%w: keys that were retired over a window ago could have approved it", ErrStaleChange)
	}
	next, err := ch.apply(&Change{Announces: true, Proposal: m}, at.Height)
	if err == nil {
		err = cmp.Or(ch.checkConsent(m), next.fits(at.Registries))
	}
	return next, err
}

func (ch *Charter) replacesOnlyOperator(m *Motion) bool {
	same := ch.Propose(m.Era)
	same.Seen, same.Operator, same.Consent, same.VoidsTickets = m.Seen, m.Operator, m.Consent, m.VoidsTickets
	return m.Operator != ch.Operator && same.ID() == m.ID()
}

func (ch *Charter) fits(registries []*Registry) error {
	for _, r := range registries {
		if err := ch.ValidateRegistry(r); err != nil {
			return fmt.Errorf("registry %d does not fit the charter: %w", r.Sequence, err)
		}
	}
	return nil
}

func (g *Genesis) signedBy(key PublicKey, purpose string, payload []byte, sig Signature) bool {
	return ed25519.VerifyWithOptions(key[:], g.signedBytes(purpose, payload), sig[:], zip215)
}

// VerifyApproval checks an approval of a proposal that has passed [Charter.Preview]. Any voting key counts that the validator has had since the proposal.
func (ch *Charter) VerifyApproval(m *Motion, id Hash, a Approval) error {
	if a.Validator < 0 || a.Validator >= len(ch.Validators) {
		return fmt.Errorf("%w: an approval is not a validator's", ErrSignature)
	}
	var tried PublicKey
	for held := ch; held != nil && held.Number >= m.Seen; held = held.previous {
		if key := held.Validators[a.Validator].VotingKey; key != tried {
			if tried = key; ch.signedBy(key, ApprovalPurpose, id[:], a.Signature) {
				return nil
			}
		}
	}
	return fmt.Errorf("%w on the approval of %s", ErrSignature, ch.Validators[a.Validator].Name)
}

// IsApproved reports whether some validators suffice for a proposal: over two thirds of the power, or five sixths for a new version.
func (ch *Charter) IsApproved(m *Motion, approvers Set) bool {
	power := ch.Power(approvers)
	return ch.IsQuorum(power) && (m.Version == ch.Version || 6*power >= 5*ch.totalPower)
}

// ReadyFor returns for how many heights the readiness of a proposal's newcomers lasts. They state it one after another.
func (m *Motion) ReadyFor() uint64 { return CharterDelay + 4*uint64(len(m.Newcomers())) }

// RotationLasts is the same for a rotation, which may have to wait for the next occasion.
const RotationLasts = 2 * RotationEvery

// VerifyReadiness checks that all of a member's keys have signed one of the last blocks.
func (g *Genesis) VerifyReadiness(r Readiness, at Occasion, lasts uint64) error {
	switch claim := r.Claim(); {
	case !at.follows(r.Height, r.Hash, lasts):
		return fmt.Errorf("%w: %s has signed block %d, which is not one of the last %d", ErrStaleChange, r.Member.Name, r.Height, lasts)
	case !g.signedBy(r.Member.Key, ReadyPurpose, claim, r.ByKey) || !g.signedBy(r.Member.VotingKey, ReadyPurpose, claim, r.ByVotingKey):
		return fmt.Errorf("%w by a new key of %s", ErrSignature, r.Member.Name)
	}
	if err := g.checkReadyProof(r); err != nil {
		return fmt.Errorf("%w by a new key of %s: %w", ErrSignature, r.Member.Name, err)
	}
	return nil
}

// VerifyRotation checks one validator's rotation, as if it were the only one.
func (ch *Charter) VerifyRotation(r Rotation, at Occasion) error {
	switch i := ch.IndexOfName(r.Member.Name); {
	case i < 0:
		return fmt.Errorf("no validator has the name %q", r.Member.Name)
	case r.Member.VotingKey == ch.Validators[i].VotingKey:
		return fmt.Errorf("%w: %s has that voting key already", ErrStaleChange, r.Member.Name)
	case ch.Verify(i, RotationPurpose, r.Claim(), r.Signature) != nil:
		return fmt.Errorf("%w: the rotation was not signed by the voting key of %s", ErrSignature, r.Member.Name)
	}
	return ch.VerifyReadiness(r.Readiness, at, RotationLasts)
}

// CheckRotations checks that the charter which some verified rotations would make is valid.
func (ch *Charter) CheckRotations(rotations []Rotation, at Occasion) error {
	next, err := ch.apply(&Change{Announces: true, Rotations: rotations}, at.Height)
	if err != nil {
		return err
	}
	return next.fits(at.Registries)
}

// NextRotation returns the first height at which rotations may be announced.
func (ch *Charter) NextRotation() uint64 {
	if ch.rotatedAt == 0 {
		return 0
	}
	return ch.rotatedAt + RotationEvery
}

// Judge returns the charter that a change announces, or why the block of an occasion may not carry it. The result has no ID.
func (ch *Charter) Judge(c *Change, at Occasion) (*Charter, error) {
	switch {
	case c.Era != at.Era:
		return nil, fmt.Errorf("%w: it was made in era %d, and the chain is in era %d", ErrStaleChange, c.Era, at.Era)
	case ch.successionAt(at.Height).IsPending():
		return nil, fmt.Errorf("%w: another charter is pending", ErrStaleChange)
	}
	next, err := ch.apply(c, at.Height)
	switch {
	case err != nil:
	case c.Proposal != nil:
		err = ch.judgeProposal(c, at)
	default:
		err = ch.judgeRotations(c, at)
	}
	if err != nil {
		return nil, err
	}
	return next, next.CheckCanGoOn(c.Proposal, at.Heard)
}

func (ch *Charter) judgeProposal(c *Change, at Occasion) error {
	if _, err := ch.Preview(c.Proposal, at); err != nil {
		return err
	}
	if err := ch.CheckConsentIsRecent(c.Proposal, at); err != nil {
		return err
	}
	if err := ch.checkApprovals(c); err != nil {
		return err
	}
	newcomers := c.Proposal.Newcomers()
	for i, v := range newcomers {
		if i >= len(c.Ready) || c.Ready[i].Member != v {
			return fmt.Errorf("%s has not shown that it follows the chain: run its node", v.Name)
		}
		if err := ch.VerifyReadiness(c.Ready[i], at, c.Proposal.ReadyFor()); err != nil {
			return err
		}
	}
	if len(c.Ready) > len(newcomers) {
		return errors.New("the announcement has the readiness of others than its newcomers")
	}
	return nil
}

func (ch *Charter) judgeRotations(c *Change, at Occasion) error {
	if len(c.Approvals)+len(c.Ready) > 0 {
		return errors.New("rotations come with nothing else")
	}
	if at.Height < ch.NextRotation() {
		return fmt.Errorf("the next rotations can be announced at height %d", ch.NextRotation())
	}
	for _, r := range c.Rotations {
		if err := ch.VerifyRotation(r, at); err != nil {
			return err
		}
	}
	return ch.CheckRotations(c.Rotations, at)
}

// CheckCanGoOn fails unless the newcomers of the proposal that makes ch, and the members lately heard, are a quorum of it. For rotations the proposal is nil.
func (ch *Charter) CheckCanGoOn(m *Motion, heard Set) error {
	var up, down Set
	for i, v := range ch.Validators {
		if old := ch.previous.IndexOfName(v.Name); m != nil && m.Validators[i].hasKeys() || heard.Has(old) {
			up.Add(i)
		} else {
			down.Add(i)
		}
	}
	if !ch.IsQuorum(ch.Power(up)) {
		return fmt.Errorf("it would halt the chain, which has not lately heard %s", strings.Join(ch.Names(down), ","))
	}
	return nil
}

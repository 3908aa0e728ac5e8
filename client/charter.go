package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
)

// A client begins with the first charter, and learns each later one from the block that announces it. Its [chain.Genesis] keeps them.
// [Config.Checkpoint] keeps them across runs.

// Charter is a [chain.Charter] in JSON.
type Charter struct {
	Number     uint64          `json:"number" doc:"0 for that of the genesis"`
	ID         chain.Hash      `json:"id,omitzero" doc:"As headers name it"`
	FromHeight uint64          `json:"from_height,omitempty" doc:"The first that it governs; absent in the first charter, and in a proposal"`
	Validators []CharterMember `json:"validators"`
	MaxBlobs   int             `json:"max_blobs"`
	BlockBytes int             `json:"block_bytes"`
	Retention  chain.Duration  `json:"retention"`
	Operator   chain.PublicKey `json:"operator"`
	Version    chain.Version   `json:"version" doc:"Of the protocol"`
	Release    string          `json:"release,omitempty" doc:"The first that knows the version, if a charter has raised it"`
}

// CharterMember is a validator under a [Charter].
type CharterMember struct {
	Name      string          `json:"name"`
	Key       chain.PublicKey `json:"key" doc:"Its network key"`
	VotingKey chain.PublicKey `json:"voting_key"`
	BLSKey    bls.PublicKey   `json:"bls_key,omitzero" doc:"For attestations. Absent until its first rotation, if the genesis has none"`
	Power     uint64          `json:"power"`
}

// NewCharter describes a charter.
func NewCharter(ch *chain.Charter) Charter {
	described := Charter{
		Number: ch.Number, ID: ch.ID, MaxBlobs: ch.MaxBlobs, BlockBytes: ch.BlockBytes, Retention: ch.Retention,
		Operator: ch.Operator, Version: ch.Version, Release: ch.Release,
	}
	if !ch.ID.IsZero() {
		described.FromHeight = ch.From
	}
	for _, v := range ch.Validators {
		described.Validators = append(described.Validators, CharterMember{v.Name, v.Key, v.VotingKey, v.BLSKey, v.Power})
	}
	return described
}

// Charters is the charter in force at a node, and what may follow it.
type Charters struct {
	Height    uint64     `json:"height" doc:"The node's last block"`
	Era       chain.Era  `json:"era,omitempty" doc:"The only one in which a change can be committed"`
	InForce   Charter    `json:"in_force"`
	Pending   *Charter   `json:"pending,omitempty" doc:"It has been announced, and nothing but an order can stop it"`
	Proposals []Proposal `json:"proposals"`
	Rotations []string   `json:"rotations" doc:"The validators whose new keys wait to be announced"`
}

// Proposal is an open proposal for the next charter.
type Proposal struct {
	ID       chain.Hash `json:"id"`
	Changes  []string   `json:"changes" doc:"How it differs from the newest charter"`
	Approved []string   `json:"approved"`
	Lacking  []string   `json:"lacking" doc:"The validators that have yet to approve"`
	Waits    string     `json:"waits,omitempty" doc:"Why it has not been announced"`
	Note     []byte     `json:"note" doc:"The proposal and its signatures, encoded as they are posted"`
}

// NewProposal describes a note whose proposal would make next of ch. waits may be nil.
func NewProposal(ch, next *chain.Charter, note *chain.Change, waits error) Proposal {
	p := Proposal{ID: note.Proposal.ID(), Changes: Differences(ch, next), Approved: []string{}, Lacking: []string{}, Note: note.Append(nil)}
	for i, v := range ch.Validators {
		if slices.ContainsFunc(note.Approvals, func(a chain.Approval) bool { return a.Validator == i }) {
			p.Approved = append(p.Approved, v.Name)
		} else {
			p.Lacking = append(p.Lacking, v.Name)
		}
	}
	if waits != nil {
		p.Waits = waits.Error()
	}
	return p
}

// Differences says in words all in which one charter differs from another before it.
func Differences(old, next *chain.Charter) []string {
	lines := []string{}
	say := func(differs bool, format string, args ...any) {
		if differs {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	for _, v := range old.Validators {
		say(next.IndexOfName(v.Name) < 0, "remove %s", v.Name)
	}
	var stayers []int
	for _, v := range next.Validators {
		i := old.IndexOfName(v.Name)
		if say(i < 0, "add %s with power %d, key %s and voting key %s", v.Name, v.Power, v.Key, v.VotingKey); i >= 0 {
			was := old.Validators[i]
			say(v.Key != was.Key || v.VotingKey != was.VotingKey, "give %s the key %s and the voting key %s", v.Name, v.Key, v.VotingKey)
			say(v.Power != was.Power, "change the power of %s from %d to %d", v.Name, was.Power, v.Power)
			stayers = append(stayers, i)
		}
		say(!v.BLSKey.IsZero() && (i < 0 || v.BLSKey != old.Validators[i].BLSKey), "give %s the BLS key %s", v.Name, v.BLSKey)
	}
	say(!slices.IsSorted(stayers), "list the validators in another order")
	say(old.MaxBlobs != next.MaxBlobs, "change max_blobs from %d to %d", old.MaxBlobs, next.MaxBlobs)
	say(old.BlockBytes != next.BlockBytes, "change block_bytes from %d to %d", old.BlockBytes, next.BlockBytes)
	say(old.Retention != next.Retention, "change retention from %s to %s", old.Retention, next.Retention)
	say(old.Operator != next.Operator, "make %s the operator's key", next.Operator)
	say(slices.ContainsFunc(old.Issuers(), func(key chain.PublicKey) bool { return !slices.Contains(next.Issuers(), key) }), "void the tickets of earlier operators' keys")
	say(old.Version != next.Version || old.Release != next.Release, "go to version %d of the protocol, which needs release %s", next.Version, next.Release)
	return lines
}

// Charters returns what the node says of the charters.
func (n Node) Charters(ctx context.Context) (Charters, error) {
	return decode[Charters](n.get(ctx, "/v1/charter"))
}

// PostChange sends a note, and waits until it is on record.
func (n Node) PostChange(ctx context.Context, note *chain.Change) (Charters, error) {
	return decode[Charters](n.do(ctx, http.MethodPost, "/v1/charter", rawBytes(), note.Append(nil)))
}

// Links returns those of some charters that follow the one with a number, in order. There are none if the node knows no later one.
func (n Node) Links(ctx context.Context, after uint64) (links []chain.Link, _ error) {
	data, err := readAll(n.get(ctx, fmt.Sprint("/v1/charter/links?after=", after)))
	for err == nil && len(data) > 0 {
		if len(data) < 4 || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-4) {
			return nil, errors.New("a link is cut short")
		}
		end := 4 + int(binary.BigEndian.Uint32(data))
		var link chain.Link
		link, err = chain.DecodeLink(data[4:end])
		links, data = append(links, link), data[end:]
	}
	return links, err
}

// learnFrom has the genesis learn all the charters that a node can prove.
func (c *Client) learnFrom(ctx context.Context, n Node) error {
	defer c.checkpoint.keep()
	return c.teachFrom(ctx, n, c.genesis)
}

// teachFrom is the same for any history. A charter that the checkpoint's orders have voided also needs a block of the era of [Config.Era] on its branch.
func (c *Client) teachFrom(ctx context.Context, n Node, g *chain.Genesis) error {
	return n.teachExcept(ctx, g, func(l chain.Link) bool { return c.checkpoint.wasVoided(l) && !c.hasComeBack(ctx, n, l) })
}

func (n Node) teach(ctx context.Context, g *chain.Genesis) error {
	return n.teachExcept(ctx, g, func(chain.Link) bool { return false })
}

func (n Node) teachExcept(ctx context.Context, g *chain.Genesis, isVoid func(chain.Link) bool) error {
	for {
		after := g.NewestCharter().Number
		links, err := n.Links(ctx, after)
		for i := 0; i < len(links) && err == nil; i++ {
			if isVoid(links[i]) {
				return fmt.Errorf("block %d has been given up, and so its %w", links[i].Header.Height, chain.ErrUnknownCharter)
			}
			_, err = g.Learn(links[i])
		}
		if err != nil || g.NewestCharter().Number <= after {
			return err
		}
	}
}

// SyncCharters has the genesis learn the charters that the nodes can prove, also while the chain has no quorum. It asks
// each node once, and fails only if none has answered. Every call that reads a block learns that block's charters by itself.
func (c *Client) SyncCharters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.readTimeout())
	defer cancel()
	failures := make([]error, len(c.nodes))
	var asking sync.WaitGroup
	for i, n := range c.nodes {
		asking.Go(func() {
			if failures[i] = c.learnFrom(ctx, n); failures[i] == nil { // A node that is frozen must not cost the whole timeout.
				sleep(ctx, min(lookAfter, minPause*10))
				cancel()
			}
		})
	}
	if asking.Wait(); slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// prepareFor gets from a node what its block cannot be believed without: the charters that the block names, and the order
// that began its era. A quorum can sign any era, also one that has retired, so only the operator's word counts for that.
func (c *Client) prepareFor(ctx context.Context, n Node, b Block, v view) error {
	isKnown := func() bool { _, err := c.genesis.CharterNamed(b.Height, b.Charter); return err == nil }
	if !isKnown() {
		_ = c.learnFrom(ctx, n) // The block's check says what is wrong.
	}
	if err := c.genesis.CharterAt(b.Height).CheckVersion(); err != nil {
		return err
	}
	switch era := b.Certificate.Era; {
	case era > c.calendar.ordered():
		if err := c.obeyOrderOf(ctx, n, b, v); err != nil {
			return err
		}
	case c.calendar.isOnlyTold(era) && c.genesis.CharterBefore(era) == c.genesis.NewestCharter() && (!isKnown() || c.genesis.IsRetired(b.Height)):
		_ = c.obeyOrderOf(ctx, n, b, v) // It may have voided a charter that was kept.
		if !isKnown() {
			c.obeyOrdersBefore(ctx, n, b, v)
		}
	}
	if order, _ := c.genesis.Obeyed(); order.Era > 0 && !isKnown() {
		if _ = c.learnFrom(ctx, n); !isKnown() {
			_ = c.followKeptBranch(ctx, n)
		}
	}
	return nil
}

// Charters returns the charter in force and any pending one, as of the latest block, and the proposals that the nodes have on record.
// The charters are proved, and so is each proposal and approval. That there are no others, and what a proposal waits for, is the nodes' word.
func (c *Client) Charters(ctx context.Context) (Charters, error) {
	latest, err := c.LatestBrief(ctx)
	if err != nil {
		return Charters{}, err
	}
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (Charters, error) {
		said, err := n.Charters(ctx)
		if err == nil && said.Height < latest.Header().Height {
			err = fmt.Errorf("it is at height %d, and the chain at %d", said.Height, latest.Header().Height)
		}
		if err == nil {
			err = c.learnFrom(ctx, n)
		}
		if err != nil {
			return Charters{}, err
		}
		return c.checkCharters(said, latest)
	})
}

func (c *Client) checkCharters(said Charters, latest chain.Certified) (Charters, error) {
	h, newest := latest.Header(), c.genesis.NewestCharter()
	inForce := c.genesis.CharterInForce()
	checked := Charters{Height: h.Height, Era: max(eraOf(latest), c.calendar.ordered()), InForce: NewCharter(inForce), Proposals: []Proposal{}, Rotations: []string{}}
	if newest != inForce {
		checked.Pending = new(NewCharter(newest))
	}
	for _, name := range said.Rotations {
		if newest.IndexOfName(name) >= 0 {
			checked.Rotations = append(checked.Rotations, name)
		}
	}
	for _, p := range said.Proposals {
		note, err := chain.DecodeChange(p.Note)
		if err != nil || note.Proposal == nil {
			return Charters{}, errors.New("a proposal is malformed")
		}
		next, err := newest.Preview(note.Proposal, chain.Occasion{Height: h.Height + 1, Uptime: h.Uptime, Era: checked.Era})
		if errors.Is(err, chain.ErrStaleChange) { // A charter has been announced since the node answered.
			continue
		}
		for i := 0; i < len(note.Approvals) && err == nil; i++ {
			err = newest.VerifyApproval(note.Proposal, note.Proposal.ID(), note.Approvals[i])
		}
		if err != nil {
			return Charters{}, err
		}
		described := NewProposal(newest, next, note, nil)
		described.Waits = p.Waits
		checked.Proposals = append(checked.Proposals, described)
	}
	return checked, nil
}

// SubmitChange has a note put on record: a proposal, approvals of one, or a rotation. It is safe to repeat.
// [ErrInvalid] and [ErrStale] mean that the note has had no effect. That it is on record is the word of the node that has taken it.
func (c *Client) SubmitChange(ctx context.Context, note *chain.Change) error {
	_, err := askAround(ctx, c, 1, postTimeout, func(ctx context.Context, n Node) (Charters, error) { return n.PostChange(ctx, note) })
	return err
}

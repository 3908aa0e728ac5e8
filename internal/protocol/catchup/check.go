package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Checked is the verdict on a reply, and what was verified in it.
type Checked struct {
	id  uint64
	err error
	tip chain.Certified
	claims

	large      large
	hasRows    bool // It has all the rows that were asked for.
	isUnjudged bool // It has a block that this node cannot check yet.

	first   uint64      // the height of the first block or header
	lowest  chain.Proof // of the first block
	blocks  []chain.Block
	headers []chain.Outline // linked to each other, but not yet to the chain
	bytes   int
}

// claims is the part of a reply that is only its sender's word.
type claims struct {
	height                           uint64
	pruned, archive, withholds, owes bool
	edge                             uint64 // where its blocks begin, if it cannot send the first
	search                           uint32
	left                             Salvage // of a block that it cannot send whole, or of some rows
}

// large is what a reply has of a block whose blobs travel by rows.
type large struct {
	header    *chain.Header   // of its last block, or of one that is damaged at the sender
	certified chain.Certified // that block, unless it is damaged
}

// Screen shows accept every verified commit of a reply, whether or not a [Syncer] has a use for it.
// If it refuses a block, the reply counts as one without blocks, so that another peer is asked.
func (c *Checked) Screen(accept func(chain.Certified) bool) {
	if slices.ContainsFunc(c.blocks, func(b chain.Block) bool { return !accept(b.Certified) }) || !c.large.certified.IsZero() && !accept(c.large.certified) {
		c.blocks, c.bytes, c.large = nil, 0, large{}
	}
	if !c.tip.IsZero() && !accept(c.tip) {
		c.tip = chain.Certified{}
	}
}

func (c *Checked) count() int {
	if c.hasRows || !c.large.certified.IsZero() {
		return len(c.blocks) + 1
	}
	return len(c.blocks) + len(c.headers)
}

func (c *Checked) span() span { return span{c.first, c.first + uint64(c.count()) - 1} }

// Check verifies all that a reply can prove by itself. This is where the time
// goes, so it shares nothing with a [Syncer] and may run on any goroutine.
func Check(charter *chain.Charter, reply *wire.SyncReply) Checked {
	c := Checked{id: reply.ID, claims: claims{
		height: reply.Height, pruned: reply.Pruned, archive: reply.Archive, withholds: reply.Withholds, owes: reply.Owes, search: reply.Search, left: Salvage{Header: reply.Damaged, Blobs: reply.Intact},
	}}
	headers := reply.Headers
	if reply.Pruned && len(reply.Blocks) == 0 && len(headers) == 1 {
		c.edge, headers = headers[0].Height, nil
	}
	if h := reply.Damaged; h != nil && isLarge(h) && charter.CharterAt(h.Height).Fits(h.Blobs) {
		c.large.header = h
	}
	if len(reply.Blocks) > maxBlocks || len(reply.Headers) > maxHeaders {
		c.err = errors.New("too many heights")
	} else {
		c.err = errors.Join(c.addTip(charter, reply.Tip), c.addBlocks(charter, reply.Blocks), c.addHeaders(headers))
	}
	return c
}

func (c *Checked) addTip(charter *chain.Charter, tip *chain.Proof) (err error) {
	if tip != nil {
		c.tip, err = charter.CertifyCommit(*tip)
	}
	if errors.Is(err, chain.ErrUnknownCharter) { // The sender will be asked for it.
		return nil
	}
	return err
}

func (c *Checked) addBlocks(charter *chain.Charter, claimed []wire.Block) error {
	for _, b := range claimed {
		certified, err := charter.CertifyCommit(b.Proof)
		if errors.Is(err, chain.ErrUnknownCharter) { // One of the blocks before it may announce it.
			c.isUnjudged = true
			return nil
		} else if err != nil {
			return err
		}
		if c.count() == 0 {
			c.lowest = certified.Proof()
		}
		if isBare(b) { // It fills the reply, so no other is admitted.
			if err := c.admit(b.Proof.Header.Height, blockSize(b)); err != nil {
				return err
			}
			c.large.header, c.large.certified = b.Proof.Header, certified
			continue
		}
		block, err := certified.Fill(b.Blobs)
		if err != nil {
			return err
		}
		if err := c.admit(block.Header().Height, blockSize(b)); err != nil {
			return err
		}
		c.blocks = append(c.blocks, block)
	}
	return nil
}

func (c *Checked) addHeaders(headers []chain.Outline) error {
	for i, h := range headers {
		if i > 0 && h.Parent != headers[i-1].Hash() {
			return fmt.Errorf("header %d does not follow from the one before it", h.Height)
		}
		if err := c.admit(h.Height, outlineSize(h)); err != nil {
			return err
		}
		c.headers = headers[:i+1]
	}
	return nil
}

// admit accounts for the reply's next block or header.
func (c *Checked) admit(height uint64, size int) error {
	if c.count() == 0 {
		c.first = height
	}
	if want := c.first + uint64(c.count()); height != want {
		return fmt.Errorf("height %d stands where %d belongs", height, want)
	}
	if c.bytes >= replyBytes {
		return errors.New("too many bytes")
	}
	c.bytes += size
	return nil
}

package signer

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// A former member last signed before an order, below or above the height at which the chain now ends.
func TestAFormerMemberIsEnrolledInTheEraOfItsOrder(t *testing.T) {
	for _, signed := range []uint64{5, 50} {
		b, order := newBooth(t), chain.Order{Era: 7}
		s, _, err := b.server.config.Keeper.Open(b.Charter, 0, chain.Order{})
		if err == nil {
			_, err = s.Vote(chain.Position{Height: signed, Step: chain.Pass}, chain.Hash{})
		}
		if err != nil {
			t.Fatal(err)
		}
		b.memory = vfs.NewMem()
		b.restart()
		keeper := b.server.config.Keeper
		if err := keeper.Enrol(b.Genesis, order, *b.CommitAt(20)); err != nil {
			t.Fatal(err)
		}
		s, start, err := keeper.Open(b.Charter, 0, order)
		if err != nil {
			t.Fatal(err)
		}
		if !start.Proved || s.Floor() != 20 {
			t.Errorf("having signed at %d, it has the floor %d, and starts with %+v", signed, s.Floor(), start)
		}
	}
}

// newcomersBooth has rebooted, and is of a node whose voting key is in no charter.
func newcomersBooth(t *testing.T, name string) (*booth, *Keeper) {
	b := newBooth(t)
	b.memory = vfs.NewMem()
	b.restart()
	log := b.server.config.Keeper.mark.log
	b.server.config.Name, b.server.config.Keeper = name, Keep(log, nil, nextKey)
	if log.Proved() {
		t.Fatal("it is proved from the start")
	}
	return b, b.server.config.Keeper
}

// The store's tip is not the head while blobs are on their way, or while a block is being written. A newcomer may also have a validator's name.
func TestASignerEnrolsANewcomerAtItsHead(t *testing.T) {
	for _, name := range []string{"newcomer", newBooth(t).Validators[0].Name} {
		for _, tip := range []uint64{19, 20, 21} {
			b, keeper := newcomersBooth(t, name)
			err := NewRemote(b, func() *chain.Proof { return b.CommitAt(tip) }).Enrol(b.Genesis, chain.Order{}, *b.CommitAt(20))
			if err != nil || keeper.mark == nil || !keeper.mark.log.Proved() {
				t.Errorf("%s has no mark with its store at block %d, and the error is %v", name, tip, err)
			}
		}
	}
}

func TestARefusalIsNoEnrolment(t *testing.T) {
	b, keeper := newcomersBooth(t, "newcomer")
	shown := &Request{}
	shown.show(*b.CommitAt(21))
	b.ask(shown)
	remote := NewRemote(b, nil)
	if err := remote.Enrol(b.Genesis, chain.Order{}, *b.CommitAt(20)); !errors.Is(err, ErrMute) || keeper.mark != nil {
		t.Errorf("below the signer's highest commit, the error is %v", err)
	}
	if err := remote.Enrol(b.Genesis, chain.Order{}, *b.CommitAt(21)); err != nil || !keeper.mark.log.Proved() {
		t.Errorf("the next try has not proved it, and the error is %v", err)
	}
}

func TestANodeCannotHaveASittingValidatorEnrolled(t *testing.T) {
	b := newBooth(t)
	b.memory = vfs.NewMem()
	b.restart()
	if err := NewRemote(b, nil).Enrol(b.Genesis, chain.Order{}, *b.CommitAt(20)); err != nil || b.server.config.Keeper.mark.log.Proved() {
		t.Errorf("its record is proved, or the error is %v", err)
	}
}

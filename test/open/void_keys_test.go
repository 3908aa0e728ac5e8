//go:build long

package open

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestAnOrderReachesALateValidatorAfterAllHaveRotated(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval = 20 * time.Millisecond }).launch()
	late, keeper := c.All[0], c.Followers[0]
	c.undoRotations(keeper, c.Validators...)
	c.Start(c.All[1:]...)
	c.WaitReady(c.All[1:]...)
	c.expectOrderToReach(late, keeper)
}

func TestAnOrderReachesAFollowerThatSawItsOnlyContactRotate(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, harness.Size(4, 2)).launch()
	contact, keeper, late := c.All[0], c.Followers[0], c.Followers[1]
	c.undoRotations(keeper, contact)
	c.keepOneContact(late, contact)
	c.Start(harness.Without(c.All, late)...)
	c.WaitReady(harness.Without(c.All, late)...)
	c.expectOrderToReach(late, keeper)
}

func TestAFollowerThatHeardOfAVoidKeyFollowsTheRepeatedRotation(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, harness.Size(4, 1)).launch()
	contact, follower := c.All[0], c.Followers[0]
	c.undoRotations(follower, contact)
	for _, p := range c.Validators {
		c.Must(os.CopyFS(p.Dir.Store(), os.DirFS(follower.Dir.Store())))
	}
	c.keepOneContact(follower, contact)
	c.Start(contact, follower)
	time.Sleep(5 * time.Second) // Nothing shows that the follower has heard of the void key.
	c.Start(c.Validators[1:]...)
	c.WaitReady(c.All...)
	c.run("charter", "rotate", "--home", string(contact.Dir))
	if !c.keepsUp(follower, contact) {
		t.Error("the follower stalls at its contact's second rotation")
		c.Must(follower.Stop())
		c.Start(follower)
	}
	c.WaitReady(c.All...)
}

// undoRotations has some validators rotate while a keeper is down, and stops all nodes. Only the keeper keeps its store.
// It gets the order that goes back to that, and so do all validators but the first.
func (c *console) undoRotations(keeper *devnet.Process, rotating ...*devnet.Process) {
	c.rotateWithout(keeper, rotating...)
	c.returnTo(keeper)
}

func (c *console) rotateWithout(keeper *devnet.Process, rotating ...*devnet.Process) {
	c.WaitBlocks(2, c.All...)
	c.Must(keeper.Stop())
	var rotations sync.WaitGroup
	failures := make([]error, len(rotating))
	for i, p := range rotating {
		rotations.Go(func() { _, failures[i] = harness.Barge(c.t, "charter", "rotate", "--home", string(p.Dir)) })
	}
	rotations.Wait()
	c.Must(errors.Join(failures...))
}

func (c *console) returnTo(keeper *devnet.Process) {
	others := harness.Without(c.All, keeper)
	c.WaitBlocks(3, others...)
	c.Must(others.Stop())
	c.run("order", "--home", string(keeper.Dir), "--operator-key", c.operator, "--output", keeper.Dir.Path(home.OrderFile))
	for _, p := range others {
		c.Must(os.RemoveAll(p.Dir.Store()))
	}
	c.copyOrder(keeper, c.Validators[1:]...)
}

func (c *console) copyOrder(from *devnet.Process, to ...*devnet.Process) {
	order, err := os.ReadFile(from.Dir.Path(home.OrderFile))
	c.Must(err)
	for _, p := range to {
		c.Must(os.WriteFile(p.Dir.Path(home.OrderFile), order, 0o644))
	}
}

func (c *console) keepOneContact(p, contact *devnet.Process) {
	c.Configure(p, func(config *home.Config) {
		config.Contacts = slices.DeleteFunc(config.Contacts, func(other home.Contact) bool { return other.Name != contact.Name })
	})
}

// expectOrderToReach starts a node without the order. If it stays out, the file must cure that.
func (c *console) expectOrderToReach(late, keeper *devnet.Process) {
	if c.Start(late); !c.keepsUp(late, keeper) {
		c.t.Error("a node without the order's file stays out")
		c.Must(late.Stop())
		c.copyOrder(keeper, late)
		c.Start(late)
	}
	c.WaitReady(c.All...)
}

// keepsUp reports whether a node gets well past another's present height, in the time of several redials.
func (c *console) keepsUp(p, ahead *devnet.Process) bool {
	goal := c.Status(ahead).Height + 10
	for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if s, err := harness.Client(p).Status(c.Context()); err == nil && s.Height >= goal {
			return true
		}
	}
	return false
}

func TestAnOrderReachesALateValidatorThatHoldsTheOldKeysAsRevoked(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval = 20 * time.Millisecond }).launch()
	late, keeper := c.All[0], c.Followers[0]
	c.rotateWithout(keeper, c.Validators...)
	for _, v := range c.Genesis.Validators {
		c.run("ticket", "revoke", v.Key.String(), "--operator-key", c.operator, "--genesis", c.GenesisFile(), "--node", late.API)
	}
	c.returnTo(keeper)
	c.Start(c.All[1:]...)
	c.WaitReady(c.All[1:]...)
	c.Must(keeper.Stop())
	if c.Start(late); !c.keepsUp(late, c.Validators[1]) {
		t.Error("a node without the order's file stays out")
	}
}

func TestAnOrderReachesALateNodeThatHoldsItsOnlyContactAsRemovedAndRevoked(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, harness.Size(4, 2), func(o *devnet.Options) { o.BlockInterval = 20 * time.Millisecond }).launch()
	removed, keeper, late := c.Validators[3], c.Followers[0], c.Followers[1]
	c.WaitBlocks(2, c.All...)
	c.Must(keeper.Stop())
	c.enact(c.propose("--remove", removed.Name))
	c.run("ticket", "revoke", c.Genesis.Validators[3].Key.String(), "--operator-key", c.operator, "--genesis", c.GenesisFile(), "--node", late.API)
	c.WaitBlocks(3, late)
	c.Must(harness.Without(c.All, keeper).Stop())
	c.run("order", "--home", string(keeper.Dir), "--operator-key", c.operator, "--output", keeper.Dir.Path(home.OrderFile))
	c.Must(os.RemoveAll(removed.Dir.Store()))
	c.copyOrder(keeper, removed)
	c.keepOneContact(late, removed)
	c.Start(removed, late)
	c.WaitLog(late, "a peer has passed on an order")
}

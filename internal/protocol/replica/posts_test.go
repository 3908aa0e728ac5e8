package replica_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

// deafHost is a world in which time stands still and nothing that is sent arrives.
type deafHost struct{ at chain.Time }

func (h deafHost) Now() time.Time                        { return h.at.Std() }
func (h deafHost) Clock() chain.Time                     { return h.at }
func (deafHost) Send(wire.Message, ...chain.PublicKey)   {}
func (deafHost) Dial(wire.Contact)                       {}
func (deafHost) CanSend(wire.Kind, chain.PublicKey) bool { return true }
func (deafHost) SyncRoomAt() (at time.Time)              { return at }
func (deafHost) HasLowDisk() bool                        { return false }
func (deafHost) Prepay(chain.PublicKey) wire.Credit      { return budget.Unlimited }
func (deafHost) IsThrottled(chain.PublicKey) bool        { return false }
func (deafHost) Silence(chain.PublicKey) time.Duration   { return 0 }
func (deafHost) Hangup(chain.PublicKey)                  {}
func (deafHost) Ban(chain.PublicKey, error)              {}
func (deafHost) Background(func() func())                {}
func (deafHost) Notify(replica.Event)                    {}

func (deafHost) DownlinkLoad() float64 { return 0 }

func (deafHost) LinkSpeed() int { return 0 }

func (deafHost) Downloaded() uint64 { return 0 }

func TestOnlyANodeThatIsFarBehindRefusesPosts(t *testing.T) {
	network, self := chaintest.New(4), chaintest.Key("f000")
	s, err := store.Open(vfs.NewMem(), "store", network.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	upstream := wire.Contact{Key: network.Keys[0].Public(), Name: "v000"}
	r, err := replica.New(replica.Config{
		Charter: network.Charter, Key: self, Ticket: network.Ticket("f000"), Self: wire.Contact{Key: self.Public()}, Contacts: []wire.Contact{upstream},
		Store: s, Host: deafHost{network.Time}, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	if err != nil {
		t.Fatal(err)
	}
	r.Connected(upstream)
	blob := chaintest.Blob([]byte("posted while behind"))
	var blocks []chain.Block
	for parent := network.Anchor(); parent.Height < 30; parent = blocks[len(blocks)-1].Header().Anchor() {
		blocks = append(blocks, network.Block(parent, "demo"))
	}

	for _, c := range []struct {
		behind int
		want   error
	}{{3, nil}, {15, nil}, {30, replica.ErrUnavailable}} {
		r.Receive(upstream.Key, &wire.Quorum{Proof: blocks[c.behind-1].Proof()})
		_, err := r.Advance()
		r.Post("demo", []chain.Blob{blob}, func(_ []chain.Receipt, refusal error) { err = refusal })
		if status := r.Status(); !errors.Is(err, c.want) || status.State != replica.Syncing || status.PendingBlobs != 1 {
			t.Errorf("%d heights behind, a post got %v and the status is %+v", c.behind, err, status)
		}
	}
}

// slowStart is a host on which each step of a start takes five seconds.
type slowStart struct {
	deafHost
	isOver bool
}

func (h *slowStart) Now() time.Time {
	if !h.isOver {
		h.at = h.at.Add(5 * time.Second)
	}
	return h.at.Std()
}

func TestTheTimeOfAStartIsNoSilenceOfThePeers(t *testing.T) {
	network, self := chaintest.New(4), chaintest.Key("f000")
	s, err := store.Open(vfs.NewMem(), "store", network.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	host := &slowStart{deafHost: deafHost{network.Time}}
	r, err := replica.New(replica.Config{
		Charter: network.Charter, Key: self, Ticket: network.Ticket("f000"), Self: wire.Contact{Key: self.Public()}, Contacts: []wire.Contact{{Key: network.Keys[0].Public()}},
		Store: s, Host: host, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
	})
	if host.isOver = true; err != nil {
		t.Fatal(err)
	}
	if _, err := r.Advance(); err != nil || r.Status().CannotCommit != "" {
		t.Errorf("it sends clients away before it has listened: %q, %v", r.Status().CannotCommit, err)
	}
	for _, isCutOff := range []bool{false, true} {
		host.at = host.at.Add(2 * time.Second)
		if _, err := r.Advance(); err != nil || r.Status().CannotCommit != "" != isCutOff {
			t.Errorf("it must send them away after 4 s of silence and not after 2: %q, %v", r.Status().CannotCommit, err)
		}
	}
}

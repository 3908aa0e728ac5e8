package p2p

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/budget"
)

// keptOut is the longest that a peer which keeps crashing may have to wait.
const keptOut = 5 * time.Second

// The peer ends each session at once, and forgets it as a restart would.
func TestAKeyThatKeepsReconnectingWaitsButNotForLong(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, dialers := range []string{"the peer", "the node", "both"} {
		for i := range 2 { // once as the arbiter, once not
			t.Run(dialers, func(t *testing.T) {
				t.Parallel()
				n, peer := start(t, validator(i)), start(t, validator(1-i))
				began := time.Now()
				if dialers != "the node" {
					peer.Dial(n.Self())
				}
				if dialers != "the peer" {
					n.Dial(peer.Self())
				}
				for sessions := 1; sessions <= budget.SessionBurst+2; sessions++ {
					lost := time.Now()
					n.expect(Connected, peer)
					if waited := time.Since(lost); waited > keptOut || sessions <= budget.SessionBurst && waited > budget.SessionEvery/2 {
						t.Fatalf("session %d began after %v", sessions, waited)
					}
					if allowed := budget.SessionBurst + int(time.Since(began)/budget.SessionEvery); sessions > allowed {
						t.Fatalf("%d sessions began in %v", sessions, time.Since(began))
					}
					peer.expect(Connected, n)
					peer.mu.Lock()
					peer.budgets.use(func(all *budget.Budgets, _ time.Time) { *all = *budget.New(testChain.Charter) })
					peer.end(peer.sessions[n.key], errHangup)
					peer.mu.Unlock()
					n.expect(Disconnected, peer)
					peer.expect(Disconnected, n)
				}
			})
		}
	}
}

// knockAt sends n's knock and nothing more, and reports whether target invites TLS within a time.
func (n *node) knockAt(target *node, within time.Duration) bool {
	n.t.Helper()
	socket, err := net.Dial("tcp", target.Self().Address)
	if err != nil {
		n.t.Fatal(err)
	}
	defer socket.Close()
	n.knock(socket, target.key)
	socket.SetReadDeadline(time.Now().Add(within))
	answer := []byte{1}
	if _, err := socket.Read(answer); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		n.t.Fatal(err)
	}
	return answer[0] == accepted
}

func TestAKeyWaitsBeforeTLSAndReplaysSpendNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	n, peer := start(t, validator(0)), start(t, validator(1))
	for range 3 * budget.SessionBurst {
		if !peer.knockAt(n, budget.SessionEvery/2) {
			t.Fatal("knocks alone made the key wait")
		}
	}
	for n.budgets.beginSession(peer.key) {
	}
	if peer.knockAt(n, budget.SessionEvery/2) {
		t.Error("a key without a session left was invited to TLS")
	}
}

package p2p

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestNamesComeFromTheGenesisOrTheTicket(t *testing.T) {
	t.Parallel()
	cfg := follower(0)
	cfg.Self = wire.Contact{Name: "liar", Region: "tokyo", Address: "example.org:1"}
	v, f := start(t, validator(0)), start(t, cfg)
	v.hello.Contact.Name = "liar"
	f.Dial(v.Self())
	if got := f.expect(Connected, v).Peer.Name; got != testChain.Validators[0].Name {
		t.Errorf("the validator is called %q", got)
	}
	if got := v.expect(Connected, f).Peer; got != (wire.Contact{Key: f.key, Name: "f0", Region: "tokyo", Address: "example.org:1"}) {
		t.Errorf("the follower is %+v", got)
	}
}

func TestOutsidersAreRefusedAndBothSidesSayWhy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		reason refusal
		cfg    Config
		forge  func(*wire.Greeting)
	}{
		{otherGenesis, validator(1), func(g *wire.Greeting) { g.Genesis[0]++ }},
		{otherProtocol, validator(1), func(g *wire.Greeting) { g.Protocol = "/barge/0" }},
		{otherProtocol, validator(1), func(g *wire.Greeting) { g.Protocol = "/barge/2" }},
		{otherProtocol, validator(1), func(g *wire.Greeting) { g.Protocol = "/barge/3" }},
		{stranger, follower(0), func(g *wire.Greeting) { g.Contact.Name = "f1" }},
		{stranger, follower(0), func(g *wire.Greeting) { g.Contact.Key = testChain.Validators[1].Key; g.Ticket[0]++ }},
		{stranger, follower(0), func(g *wire.Greeting) {
			other := follower(1).Ticket
			g.Contact.Name, g.Contact.Key, g.Ticket = other.Name, other.Key, other.Signature
		}},
	} {
		v, outsider := start(t, validator(0)), start(t, c.cfg)
		c.forge(&outsider.hello)
		outsider.Dial(v.Self())
		v.expectLog(string(c.reason))
		outsider.expectLog(string(c.reason))
		v.expectNothing()
		outsider.expectNothing()
	}
}

func TestAPeerOfAnEarlierReleaseIsRefusedWithTheReleaseToInstall(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"/barge/7", "/barge/8", "/barge/10"} {
		cfg := validator(0)
		cfg.Version = "v2.3.4"
		v, old := start(t, cfg), start(t, validator(1))
		old.hello.Protocol = protocol
		old.Dial(v.Self())
		v.expectLog("install Barge v2.3.4 on that node")
		old.expectLog(string(otherProtocol))
		v.expectNothing()
	}
	if slices.Contains([]string{"/barge/9", "/barge/10", "/barge/11"}, wire.Protocol) {
		t.Error("an earlier release takes this protocol for its neighbour")
	}
}

func TestANodeThatIsRefusedForItsProtocolNamesItsRelease(t *testing.T) {
	t.Parallel()
	cfg := validator(0)
	cfg.Version = "v2.3.4"
	v, other := start(t, cfg), start(t, validator(1))
	v.hello.Protocol = "/barge/99"
	v.Dial(other.Self())
	v.expectLog("this one has Barge v2.3.4")
	other.expectNothing()
}

func TestDialingTheWrongNodeFails(t *testing.T) {
	t.Parallel()
	a, b := start(t, validator(0)), start(t, validator(1))
	a.Dial(wire.Contact{Key: testChain.Validators[2].Key, Address: b.Self().Address})
	a.expectLog(string(otherKey))
	a.expectNothing()
	b.expectNothing()
}

func TestListenSaysWhatIsWrong(t *testing.T) {
	taken := start(t, validator(0)).Self().Address
	key := testChain.Keys[1]
	for _, c := range []struct {
		want string
		cfg  Config
	}{
		{"choose another", Config{Key: key, Listen: taken}},
		{"no valid ticket", Config{Key: chaintest.Key("stranger")}},
		{"no valid ticket", Config{Key: chaintest.Key("stranger"), Ticket: follower(0).Ticket}},
		{"printable ASCII", Config{Key: key, Self: wire.Contact{Region: "\xff"}}},
	} {
		c.cfg.Charter = testChain.Charter
		if _, err := Listen(c.cfg); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v; want an error with %q", err, c.want)
		}
	}
}

func TestCrossedCallsGiveOneSession(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var nodes []*node
	for i := range 12 {
		nodes = append(nodes, start(t, validator(i)))
	}
	for i, a := range nodes {
		for _, b := range nodes[:i+1] {
			a.Dial(b.Self())
			b.Dial(a.Self())
		}
	}
	for _, n := range nodes {
		for range len(nodes) - 1 {
			if e := n.next(); e.Kind != Connected {
				t.Fatalf("the session with %s flapped", e.Peer.Name)
			}
		}
	}
	time.Sleep(redialInterval) // Time for a losing connection to do harm.
	for i, a := range nodes {
		for _, b := range nodes[:i] {
			talk(a, b)
			talk(b, a)
		}
	}
}

func TestARestartedPeerReplacesItsSession(t *testing.T) {
	t.Parallel()
	for i := range 2 { // once as the arbiter, once not
		stays, old := start(t, validator(i)), start(t, validator(1-i))
		old.impersonate(stays)
		restarted := start(t, validator(1-i))
		if err := (&dialer{network: restarted.Network, peer: stays.Self()}).call(t.Context(), stays.Self().Key); err != nil {
			t.Fatalf("the first call failed: %v", err)
		}
		stays.expect(Disconnected, old)
		stays.expect(Connected, restarted)
		talk(restarted, stays)
	}
}

func TestFollowersCannotLockValidatorsOut(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	v := start(t, validator(0))
	var first *node
	for i := range maxFollowers {
		first = start(t, follower(maxFollowers-i))
		connect(first, v)
	}
	late := start(t, follower(0))
	late.Dial(v.Self())
	late.expectLog(string(crowded))
	connect(start(t, validator(1)), v)

	first.Close()
	v.expect(Disconnected, first)
	v.expect(Connected, late)
}

// A follower learns of others only through a session, so a full node must show it where to get one.
func TestAFullNodeNamesAFollowerThatAdmitsTheCaller(t *testing.T) {
	t.Parallel()
	v := start(t, validator(0))
	connect(start(t, validator(1)), v)
	for i := range maxFollowers {
		connect(start(t, follower(1+i)), v)
	}
	late := start(t, follower(0))
	late.Dial(v.Self())
	named := *late.expect(Referred, v).Referral
	if v.session(named.Key) == nil || testChain.IndexOf(named.Key) >= 0 {
		t.Fatalf("%s is not one of the validator's followers", named.Name)
	}
	late.Dial(named)
	eventually(t, "the late follower has a session", func() bool { return late.session(named.Key) != nil })
	v.expectNothing() // Nobody has given way.
}

func TestIdleSocketsCannotLockValidatorsOut(t *testing.T) {
	t.Parallel()
	a, b := start(t, validator(0)), start(t, validator(1))
	var idle []net.Conn
	for range defaultHandshakes / 8 * silentEighths {
		socket, err := net.Dial("tcp", b.Self().Address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		idle = append(idle, socket)
	}
	if err := (&dialer{network: a.Network, peer: b.Self()}).call(t.Context(), b.Self().Key); err != nil {
		t.Fatal(err)
	}
	b.expect(Connected, a)
	halfway := idle[len(idle)/2]
	halfway.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := halfway.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the validator had to wait for the idle sockets to time out")
	}
}

func TestABanDropsWaitingMessagesAndEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	a, b := start(t, validator(0)), start(t, validator(1))
	connect(a, b)
	a.Send(&wire.RecoveryRequest{}, b.key)
	eventually(t, "the message waits", func() bool { return b.inbox.waiting() > 0 })
	b.Ban(a.key, errors.New("a bad signature"))
	b.expect(Disconnected, a)
	b.expectLog("a bad signature")
	a.expectLog(string(banned))
	b.expectNothing()

	b.mu.Lock()
	b.bans[a.key] = b.bans[a.key].Add(-banTime)
	b.mu.Unlock()
	b.expect(Connected, a)
}

func TestARevokedFollowerIsDroppedAndRefusedWhoeverCalls(t *testing.T) {
	t.Parallel()
	v, f, other := start(t, validator(0)), start(t, follower(0)), start(t, follower(1))
	connect(f, v)
	connect(other, v)
	v.SetRegistry(new(testChain.FirstRegistry.Revoking(f.key)))
	v.expect(Disconnected, f)
	v.Dial(f.Self())
	f.expectLog(string(revoked))
	v.expectNothing()
	talk(other, v)
}

func (in *inbox) waiting() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes
}

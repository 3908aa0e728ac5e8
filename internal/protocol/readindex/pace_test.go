package readindex

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A message takes up to one step of the mesh, which is 10 ms.
func TestRequestsInALongRowEachTakeUnder50ms(t *testing.T) {
	for _, asker := range []int{0, 4} {
		m := newMesh(t)
		for i := range 200 {
			done := m[asker].confirm()
			for steps := 0; !*done; steps++ {
				if m.run(t, 10*time.Millisecond); steps == 4 {
					t.Fatalf("request %d of node %d still waits", i, asker)
				}
			}
		}
	}
}

func TestAmong120ValidatorsANodeAsksOnceASecondAfterItsBurst(t *testing.T) {
	var p pace
	charter, began, count := chaintest.New(120).CharterInForce(), time.Unix(1e9, 0), 0
	for now := began; now.Sub(began) < time.Minute; now = now.Add(time.Millisecond) {
		if !now.Before(p.nextAt(charter, true)) {
			p.charge(now, charter, 0)
			count++
		}
	}
	if want := 59 + burst; count != want {
		t.Errorf("it begins %d requests in a minute, and not %d", count, want)
	}
}

func TestWithoutAQuorumANodeAsksOnceASecond(t *testing.T) {
	m := newMesh(t)
	m[2].votes, m[3].votes = false, false
	for range 300 {
		m[0].confirm()
		m[4].confirm()
		m.run(t, 10*time.Millisecond)
	}
	if m[0].begun != 3 || m[4].begun != 3 {
		t.Errorf("in 3 s a validator has begun %d requests, and a follower %d", m[0].begun, m[4].begun)
	}
}

// Strangers flood 20 followers. Each also has a gateway that answers at once, which the validators play together.
func TestAGatewaysFollowersTogetherAskNoMoreThanOneMay(t *testing.T) {
	const seconds, followers = 10, 20
	m := newMesh(t)[:4]
	quick := &node{key: chaintest.Key("quick")}
	for i := range followers {
		key := chaintest.Key(fmt.Sprint("f", i))
		env, h := hosttest.New(t, network, key.Public())
		n := &node{Host: h, key: key, table: peers.NewTable(env), tip: 9, sources: []chain.PublicKey{m[0].key.Public(), quick.key.Public()}}
		n.Requester, m = New(env, n), append(m, n)
	}
	for range seconds * 100 {
		for _, f := range m[4:] {
			f.confirm()
			for _, question := range f.Take(quick.key.Public()) {
				answer := &wire.Testimony{Digest: question.(*wire.ReadIndexRequest).Digest}
				for _, v := range m[1:4] {
					answer.Heads = append(answer.Heads, v.sign(9, answer.Digest)...)
				}
				if err := f.receive(quick, answer); err != nil {
					t.Fatal(err)
				}
			}
		}
		m.run(t, 10*time.Millisecond)
	}
	asked := 0
	for _, f := range m[4:] {
		asked += len(f.sent)
	}
	if most := int(seconds*time.Second/timing.ReadIndexPerPeer) + burst + 2*followers; asked > most || m[4].begun < 20*seconds {
		t.Errorf("they have asked the busy gateway %d times, and may %d times. One has begun %d requests", asked, most, m[4].begun)
	}
}

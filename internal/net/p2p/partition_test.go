package p2p

import (
	"net"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/wan"
)

func unusedAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func TestASilentPartitionEndsTheSessionAndAHealBringsOneBack(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var nodes []*node
	var hosts []wan.Node
	for i, region := range []string{"europe", "tokyo"} {
		cfg := validator(i)
		cfg.Proxy = unusedAddress(t)
		nodes = append(nodes, start(t, cfg))
		hosts = append(hosts, wan.Node{Name: region, Region: region, P2P: nodes[i].Self().Address, Proxy: cfg.Proxy})
	}
	world, err := wan.Start(hosts, wan.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer world.Close()
	a, b := nodes[0], nodes[1]
	b.Dial(a.Self())
	connect(a, b)

	world.Partition([]string{"europe"}, []string{"tokyo"})
	a.expect(Disconnected, b)
	b.expect(Disconnected, a)
	a.expectLog("cannot reach a peer")

	world.Heal()
	healed := time.Now()
	a.expect(Connected, b)
	b.expect(Connected, a)
	t.Logf("connected %v after the heal", time.Since(healed))
	time.Sleep(redialInterval) // Time for a losing connection to do harm.
	talk(a, b)
	talk(b, a)
}

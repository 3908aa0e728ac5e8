package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
	"github.com/barge-chain/barge/test/harness"
)

func TestARealLaunchAndALaterFollower(t *testing.T) {
	t.Parallel()
	barge := func(args ...string) {
		t.Helper()
		if _, err := harness.Barge(t, args...); err != nil {
			t.Fatal(err)
		}
	}
	dir, desk, base := t.TempDir(), t.TempDir(), harness.Ports(t, 5)
	charter, operatorKey := filepath.Join(desk, "charter"), filepath.Join(desk, "operator.key")
	network := &devnet.Network{Dir: dir}
	address := func(node, port int) string { return fmt.Sprint("127.0.0.1:", base+node*devnet.PortsPerNode+port) }
	for i, name := range []string{"alice", "bob", "carol", "dave", "edge"} {
		role := home.Validator
		if name == "edge" {
			role = home.Follower
		}
		network.Nodes = append(network.Nodes, devnet.Node{Name: name, Role: role, Home: name, P2P: address(i, 0), API: "http://" + address(i, 1)})
	}

	// All that reaches the operator's desk is each validator's contact.json.
	assemble := []string{"genesis", "--dir", charter, "--chain-id", "launch", "--operator-key", operatorKey, "--pace", "steady", "--block-interval", "250ms", "--commons", "open"}
	for _, v := range network.Nodes[:4] {
		barge("keygen", "--home", string(network.Home(v)), "--name", v.Name, "--address", v.P2P)
		sent := filepath.Join(desk, v.Name+".json")
		if err := os.Rename(network.Home(v).Path(home.ContactFile), sent); err != nil {
			t.Fatal(err)
		}
		assemble = append(assemble, sent)
	}
	barge(assemble...)
	for i, v := range network.Nodes[:4] {
		barge("join", "--home", string(network.Home(v)), "--dir", charter, "--api", address(i, 1))
	}
	var err error
	if network.Kit, err = launch.Read(charter); err != nil {
		t.Fatal(err)
	}
	n := harness.Adopt(t, network)
	addToken := func(p *devnet.Process) {
		secret, err := harness.Barge(t, "token", "add", "load", "--home", string(p.Dir), "--namespace", "demo,load-0,load-1,load-2,load-3", "--share", "1000")
		n.Must(err)
		p.API = strings.Replace(p.API, "http://", "http://load:"+strings.TrimSpace(secret)+"@", 1)
	}
	for _, p := range n.Validators {
		addToken(p)
	}
	n.Start(n.Validators...)
	load := n.Load(n.Validators...)
	load.WaitSaved(30)

	edge := n.Followers[0]
	barge("keygen", "--home", string(edge.Dir), "--name", edge.Name, "--region", "tokyo", "--address", edge.P2P)
	barge("ticket", "--dir", charter, "--operator-key", operatorKey, edge.Dir.Path(home.ContactFile))
	barge("join", "--home", string(edge.Dir), "--dir", charter, "--api", address(4, 1))
	addToken(edge)
	n.Start(edge)
	n.WaitReady(edge)
	receipts := n.Post(edge, "demo", []byte("from the newcomer"))
	if role := n.Status(edge).Role; role != string(home.Follower) {
		t.Errorf("the newcomer is a %s", role)
	}
	n.Check(append(load.Stop(), receipts...), n.All...)
}

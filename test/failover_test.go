package test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func proxied(o *devnet.Options) { o.Proxied = true }

// cutOff parts some nodes from all the others, without a word to either side.
func cutOff(n *harness.Network, nodes ...*devnet.Process) {
	names := func(fleet devnet.Fleet) (names []string) {
		for _, p := range fleet {
			names = append(names, p.Name)
		}
		return names
	}
	n.Links.Partition(names(nodes), names(harness.Without(n.All, nodes...)))
}

// The simulator's tests have the exact bound. Here the answer must come before any timeout could have given it.
func TestANodeThatCannotCommitSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *harness.Network) (entry *devnet.Process, undo func()){
		"a follower is cut off": func(n *harness.Network) (*devnet.Process, func()) {
			cutOff(n, n.Followers[0])
			return n.Followers[0], n.Links.Heal
		},
		"a validator is cut off": func(n *harness.Network) (*devnet.Process, func()) {
			cutOff(n, n.Validators[0])
			return n.Validators[0], n.Links.Heal
		},
		"half of the validators are frozen": func(n *harness.Network) (*devnet.Process, func()) {
			n.Validators[0].Pause()
			n.Validators[1].Pause()
			return n.Followers[0], func() { n.Validators[0].Resume(); n.Validators[1].Resume() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := harness.Start(t, proxied)
			entry, undo := fault(n)
			time.Sleep(time.Second / 2) // for a block that was under way
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			// They are more than the node has room for, and it must not call that overload.
			var blobs [][]byte
			for range 12 * n.Genesis.MaxBlobs {
				blobs = append(blobs, harness.RandomBytes(100))
				if _, err := harness.Client(entry).Post(ctx, "a", blobs[len(blobs)-1]); !errors.Is(err, client.ErrUnavailable) {
					undo()
					t.Fatalf("post %d got: %v", len(blobs), err)
				}
			}
			if status := n.Status(entry); status.CannotCommit == "" {
				t.Errorf("its status is %+v", status)
			}
			undo()
			n.WaitReady(n.All...)
			n.Check(n.Post(entry, "a", blobs[0]), n.All...)
		})
	}
}

func TestAClientLeavesAFailedNodeAndItsPostsTakeOneSlot(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*harness.Network, *devnet.Process){
		"cut off": func(n *harness.Network, p *devnet.Process) { cutOff(n, p) },
		"frozen":  func(_ *harness.Network, p *devnet.Process) { p.Pause() },
		"killed":  func(n *harness.Network, p *devnet.Process) { n.Kill(p) },
	} {
		t.Run(name, func(t *testing.T) {
			n := harness.Start(t, proxied, harness.Size(4, 3))
			first, urls := n.Followers[0], []string{n.Followers[0].API, n.Followers[1].API, n.Followers[2].API}
			connect := func() *client.Client {
				c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: urls})
				n.Must(err)
				return c
			}
			poster, reader := connect(), connect()
			fault(n, first)
			defer first.Resume()

			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			data := harness.RandomBytes(chain.MaxBlobSize)
			receipt, err := poster.Post(ctx, "a", data)
			n.Must(err)
			if got, err := reader.Get(ctx, receipt.Commitment); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("read %d bytes: %v", len(got), err)
			}
			out, err := harness.Barge(t, "get", "--timeout", "4s", "--node", strings.Join(urls, ","), receipt.Commitment.String())
			if err != nil || out != string(data) {
				t.Fatalf("barge get printed %d bytes: %.300v", len(out), err)
			}

			// The first node may still have the post, under its own signature.
			n.Links.Heal()
			if first.Resume(); !first.Running() {
				n.Start(first)
			}
			n.WaitReady(first)
			n.WaitBlocks(8, n.All...)
			n.Check([]chain.Receipt{receipt}, n.All...)
		})
	}
}

// send writes a post of one blob to a new connection.
func send(n *harness.Network, p *devnet.Process, version, data string) *net.TCPConn {
	address := strings.TrimPrefix(p.API, "http://")
	conn, err := net.Dial("tcp", address)
	n.Must(err)
	n.Must(conn.SetDeadline(time.Now().Add(harness.Patience)))
	_, err = fmt.Fprintf(conn, "POST /v1/namespaces/a/blobs %s\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", version, address, len(data), data)
	n.Must(err)
	return conn.(*net.TCPConn)
}

func TestAClientThatStopsSendingGetsItsReceiptAndOneThatLeavesIsForgotten(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), func(o *devnet.Options) { o.BlockInterval, o.OpenPosts = 2*time.Second, true })
	node := n.All[0]
	for _, version := range []string{"HTTP/1.1", "HTTP/1.0"} {
		conn := send(n, node, version, "posted with "+version)
		defer conn.Close()
		n.Must(conn.CloseWrite())
		answers := bufio.NewReader(conn)
		answer, err := http.ReadResponse(answers, nil)
		if err == nil && answer.StatusCode == http.StatusContinue && version == "HTTP/1.1" {
			answer, err = http.ReadResponse(answers, nil)
		}
		if err != nil || answer.StatusCode != http.StatusOK {
			t.Fatalf("%s got %+v, %v", version, answer, err)
		}
	}
	// A block has just been committed, so the next is far off.
	n.Must(send(n, node, "HTTP/1.1", "abandoned").Close())
	n.Eventually("the request is given up before its commit", func() error {
		_, page, err := harness.Get(node.API + "/metrics")
		if !strings.Contains(page, `barge_posts_total{outcome="pending"} 1`) {
			return errors.Join(err, errors.New("it is not counted as pending"))
		}
		return nil
	})
}

// The client's other two nodes are dead, so only the validators' own word can make it believe the first.
func TestEveryNodeProvesItsLatestBlockToAClientWhoseOthersAreDead(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 2))
	dead := []*devnet.Process{n.Validators[3], n.Followers[1]}
	n.Kill(dead...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	for _, p := range slices.Repeat(harness.Without(n.All, dead...), 5) {
		c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{p.API, dead[0].API, dead[1].API}})
		n.Must(err)
		clients.Go(func() {
			r, err := c.Post(ctx, "a", harness.RandomBytes(99))
			if err != nil {
				t.Error(err)
			} else if latest, err := c.Latest(ctx); err != nil || latest.Header().Height < r.Height {
				t.Errorf("the latest block is before %d, or: %v", r.Height, err)
			}
		})
	}
	clients.Wait()
}

// A third follower dials the two and brings them blocks.
func TestFollowersThatReachOnlyEachOtherSendTheirClientsAway(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 3), proxied)
	pair, caller := n.Followers[:2], n.Followers[2]
	list := func(p *devnet.Process, others ...*devnet.Process) {
		for _, other := range others {
			h, err := home.Load(other.Dir)
			n.Must(err)
			n.Configure(p, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
		}
	}
	list(pair[0], pair[1])
	list(pair[1], pair[0])
	list(caller, pair...)
	n.Configure(caller, func(c *home.Config) { c.Region = "apart" }) // Or the two would take it for a neighbour, and hand it their posts.
	n.Start(n.Validators[0], caller)
	n.WaitReady(caller)
	n.Links.Partition([]string{n.Validators[0].Name}, []string{pair[0].Name, pair[1].Name})
	n.Start(pair...)
	n.WaitBlocks(10, pair...)
	for _, p := range pair {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := harness.Client(p).Post(ctx, "a", harness.RandomBytes(100)); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a post to %s got: %v", p.Name, err)
		}
	}
	n.Links.Heal()
	n.WaitReady(n.All...)
	n.Check(n.Post(pair[0], "a", harness.RandomBytes(100)), n.All...)
}

func TestAClientPostsAtAValidatorThatReachesAQuorumOnlyThroughAnother(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, proxied, harness.Size(4, 0))
	entry := n.Validators[0]
	n.Links.Partition([]string{entry.Name}, []string{n.Validators[2].Name, n.Validators[3].Name})
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{entry.API}})
	n.Must(err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	receipt, err := c.Post(ctx, "a", harness.RandomBytes(100))
	n.Must(err)
	n.Links.Heal()
	n.Check([]chain.Receipt{receipt}, n.All...)
}

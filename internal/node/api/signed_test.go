package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

var writer = chaintest.Key("writer")

// ownedByWriter registers the namespace a, to which the nodes' own key may then not write.
func ownedByWriter(p *chain.Params) {
	longRetention(p)
	p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{writer.Public()}})
}

func closed(c *api.Config) { c.OpenPosts = false }

func signNow(n *apitest.Network, node *apitest.Node, key chain.PrivateKey, ns chain.Namespace, data []byte) chain.SignedPost {
	return n.SignPost(key, nil, []chain.BlobRef{chaintest.Blob(data).Ref(ns)}, node.Store.Bounds().Tip.Elapsed)
}

// pairs returns a signature's headers for ask, and lines returns them for head.
func pairs(p chain.SignedPost) (headers []string) {
	for name, values := range client.SignatureHeaders(p) {
		headers = append(headers, name, values[0])
	}
	return headers
}

func lines(p chain.SignedPost) (headers []string) {
	for name, values := range client.SignatureHeaders(p) {
		headers = append(headers, name+": "+values[0])
	}
	return headers
}

func problemIn(a answer) (p client.Problem) {
	_ = json.Unmarshal(a.body, &p) // answer.want has checked it.
	return p
}

func TestAnyNodeTakesAWritersPostAndNobodyElses(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		_, tokens := withTokens(t)
		node, data := n.Add(closed, tokens), []byte("frame")
		time.Sleep(2 * time.Minute)
		const route = "POST /v1/namespaces/a/blobs"
		good := signNow(n, node, writer, "a", data)
		with := func(change func(*chain.SignedPost)) []string {
			p := good
			change(&p)
			return pairs(p)
		}
		datedAt := func(offset time.Duration) []string {
			return pairs(n.SignPost(writer, nil, good.Refs, good.Time+offset))
		}

		ask(node, route, data, with(func(p *chain.SignedPost) { p.Signature[0] ^= 1 })...).want(t, http.StatusUnauthorized)
		ask(node, route, data, with(func(p *chain.SignedPost) { p.Time += time.Millisecond })...).want(t, http.StatusUnauthorized)
		ask(node, "POST /v1/namespaces/b/blobs", data, pairs(good)...).want(t, http.StatusUnauthorized)
		ask(node, route, data, pairs(signNow(n, node, chaintest.Key("other"), "a", data))...).want(t, http.StatusForbidden)
		ask(node, "POST /v1/namespaces/b/blobs", data, pairs(signNow(n, node, writer, "b", data))...).want(t, http.StatusForbidden)
		ask(node, route, []byte("other"), pairs(good)...).want(t, http.StatusBadRequest)
		ask(node, route, data, client.HeaderAuthor, writer.Public().String()).want(t, http.StatusBadRequest)
		for _, other := range []string{"POST /v1/namespaces/a/payloads", "POST /altda/a/put"} {
			ask(node, other, data, pairs(good)...).want(t, http.StatusBadRequest)
		}
		for _, offset := range []time.Duration{-61 * time.Second, 31 * time.Second} {
			p := problemIn(ask(node, route, data, datedAt(offset)...).want(t, http.StatusBadRequest))
			if p.ChainTime == nil || *p.ChainTime != good.Time.Milliseconds() {
				t.Errorf("a post dated %v from now is not told the chain's time: %+v", offset, p)
			}
		}
		ask(n.Add(), route, data).want(t, http.StatusForbidden) // That node would sign, and is not a writer.
		time.Sleep(2 * time.Second)
		if _, found, _ := node.Store.Newest(chain.Sum(data)); found {
			t.Fatal("a post that was refused is committed")
		}

		first := ask(node, route, data, pairs(good)...).want(t, http.StatusOK)
		if again := ask(n.Add(closed), route, data, pairs(good)...).want(t, http.StatusOK); !bytes.Equal(first.body, again.body) {
			t.Errorf("a replay got %s after %s", again.body, first.body)
		}
	}, ownedByWriter)
}

func TestAnUndecidedPostIsToldItsLastDate(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(20 * time.Second)
		node.CutOff(client.Live)
		tip, data := node.Store.Bounds().Tip, []byte("frame")
		older := n.SignPost(writer, nil, []chain.BlobRef{chaintest.Blob(data).Ref("a")}, tip.Elapsed-10*time.Second)
		for want, a := range map[chain.Time]answer{
			tip.Time.Add(50 * time.Second): ask(node, "POST /v1/namespaces/a/blobs", data, pairs(older)...),
			tip.Time.Add(time.Minute):      ask(node, "POST /v1/namespaces/b/blobs", data),
		} {
			if got := problemIn(a.want(t, http.StatusGatewayTimeout)).CommitsBy; got != want {
				t.Errorf("the post commits by %s, not by %s", want, got)
			}
		}
	}, ownedByWriter)
}

// Everybody is behind one proxy, and strangers open connections until older ones must make way.
func TestASignatureMakesOneRequestAWritersUntilItIsCommitted(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(closed, func(c *api.Config) { c.MaxConnections = 16 })
		begin := func(data []byte) net.Conn {
			headers := append(lines(signNow(n, node, writer, "a", data)), fmt.Sprint("Content-Length: ", len(data)))
			conn := open(node, bystander, head("POST /v1/namespaces/a/blobs", headers...))
			synctest.Wait()
			return conn
		}
		if status := statusOf(begin([]byte("public")), "public"); status != http.StatusOK {
			t.Fatalf("got %d", status)
		}
		own, replayed, committed := begin([]byte("new")), begin([]byte("new")), begin([]byte("public"))
		for range 32 {
			hold(node, 1, head("POST /nitro/b", "Content-Length: 100"), func(int) string { return bystander })
		}
		got := [3]int{statusOf(replayed, "new"), statusOf(committed, "public"), statusOf(own, "new")}
		if got != [3]int{0, 0, http.StatusOK} {
			t.Errorf("the two replays and the writer's own request got %v", got)
		}
	}, ownedByWriter)
}

func TestTheClientSignsByTheChainsTime(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		stale, node := n.Add(closed), n.Add(closed)
		post := func(key chain.PrivateKey, nodes []string, data []byte) error {
			c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: nodes, Key: &key, HTTP: n.HTTP}))
			_, err := c.PostPayload(t.Context(), "a", data)
			return err
		}
		time.Sleep(time.Second)
		stale.CutOff(client.Live)
		n.Halt(3 * time.Hour) // From now on the chain's time is two hours behind the date.
		time.Sleep(3*time.Hour + 2*time.Second)
		if err := post(writer, []string{stale.URL, node.URL}, append(full(1), full(2)...)); err != nil {
			t.Error(err)
		}
		if err := post(chaintest.Key("other"), []string{node.URL}, []byte("x")); !errors.Is(err, client.ErrForbidden) {
			t.Errorf("a key that is not a writer's got %v", err)
		}
	}, ownedByWriter)
}

// Any validator can sign in the commons, and any node takes that with no token. It sends one post again and again,
// and each copy waits. The chain stands still here, but a post that is dated ahead waits just as well.
func TestCopiesOfAWaitingPostKeepNoOtherPostOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(closed)
		n.Halt(5 * time.Second)
		request := func(key chain.PrivateKey, ns chain.Namespace, data []byte) string {
			headers := append(lines(signNow(n, node, key, ns, data)), fmt.Sprint("Content-Length: ", len(data)))
			return head(fmt.Sprintf("POST /v1/namespaces/%s/blobs", ns), headers...) + string(data)
		}
		copied := request(n.Keys[1], "b", full(1))
		for range 256 {
			go statusOf(open(node, attacker, ""), copied)
			synctest.Wait()
		}
		wantServed(t, node, bystander, request(writer, "a", full(2)), 7*time.Second)
	}, ownedByWriter)
}

func TestAKeyIsCalledNoWriterOnlyByANodeThatIsCurrent(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, own, other := n.Add(closed), writer.Public().String(), chaintest.Key("other").Public().String()
		ask(node, "GET /v1/namespaces/a/writers/"+other, nil).want(t, http.StatusForbidden)
		ask(node, "GET /v1/namespaces/a/writers/"+own, nil).want(t, http.StatusOK)
		ask(node, "GET /v1/namespaces/a/writers/x", nil).want(t, http.StatusBadRequest)
		node.CutOff(client.Live)
		time.Sleep(time.Second)
		ask(node, "GET /v1/namespaces/a/writers/"+other, nil).want(t, http.StatusServiceUnavailable)
		node.Stall() // A post must still reach the node, to have a place after the outage.
		for _, key := range []string{own, other} {
			got := ask(node, "GET /v1/namespaces/a/writers/"+key, nil).want(t, http.StatusServiceUnavailable)
			if strings.Contains(string(got.body), `"was_writer":true`) != (key == own) {
				t.Errorf("for the writer %t: %s", key == own, got.body)
			}
		}
	}, ownedByWriter)
}

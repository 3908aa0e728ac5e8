package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestANodeThatCannotCommitDoesNotCallThatOverload(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.RefusePosts(client.ErrOverloaded)
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, http.StatusTooManyRequests)
		node.Stall()
		for _, route := range []string{"POST /v1/namespaces/a/blobs", "POST /v1/namespaces/a/payloads", "POST /altda/a/put"} {
			ask(node, route, []byte("x")).want(t, http.StatusServiceUnavailable)
		}
	})
}

func TestNitroIsToldToFallBackOnlyAfterTheStallThatItsURLNames(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, store := n.Add(), call("store", "0x1234", "0x0")
		pointer := nitroIn(node, "a?fallback_after=1m", store).Result.Certificate
		want := func(namespace string, body []byte, fallback bool) {
			t.Helper()
			e := nitroIn(node, namespace, body).Error
			if e == nil || e.Data.Code != client.ErrUnavailable || strings.Contains(e.Message, "DA provider requests fallback to next writer") != fallback {
				t.Errorf("%s got %s", namespace, must(json.Marshal(e)))
			}
		}
		node.Stall()
		time.Sleep(59 * time.Second)
		want("a?fallback_after=1m", store, false)
		time.Sleep(time.Second)
		want("a?fallback_after=1m", store, true)
		want("a", store, false)
		want("a?fallback_after=1m", recoverCall("recoverPayload", pointer[:20]+"0f"+pointer[22:]), false) // a later height
		for _, bad := range []string{"", "60", "-1m"} {
			ask(node, "POST /nitro/a?fallback_after="+bad, store).want(t, http.StatusBadRequest)
		}
	})
}

func TestTheAgeOfADiskDoesNotMakeNitroFallBack(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.Stall()
		time.Sleep(2 * time.Minute)
		node.Restart()
		if e := nitroIn(node, "a?fallback_after=1m", call("store", "0x1234", "0x0")).Error; e == nil || strings.Contains(e.Message, "fallback") {
			t.Errorf("got %s", must(json.Marshal(e)))
		}
	})
}

func TestNoRequestWaitsForAQuorumOnceTheNodeKnowsThatItIsCutOff(t *testing.T) {
	for _, request := range []string{"POST /v1/namespaces/a/blobs", "GET /v1/blobs/" + unknown.String(), "GET /v1/blocks/2"} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, began := n.Add(), time.Now()
			node.CutOff(client.Live)
			time.AfterFunc(2500*time.Millisecond, node.Stall)
			if ask(node, request, []byte("x")).want(t, http.StatusServiceUnavailable); time.Since(began) >= 3*time.Second {
				t.Errorf("%s took %v", request, time.Since(began))
			}
		}, ownedByWriter)
	}
}

// stalledBackend says that it cannot commit, while its posts still wait.
type stalledBackend struct{ api.Backend }

func (stalledBackend) Status() client.Status { return client.Status{CannotCommit: "it hears nobody"} }

func TestA503ForLackOfRoomIsCountedOnce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option, func(c *api.Config) { c.Backend = stalledBackend{c.Backend} })
		node.Token = must(tokens.Add(grant("seq", "a", 1)))
		var first sync.WaitGroup
		first.Go(func() { _, _ = node.Post(t.Context(), "a", []byte("first")) })
		synctest.Wait()
		wantCode(t, "beyond the share", errOf(node.Post(t.Context(), "a", []byte("second"))), client.ErrUnavailable)
		first.Wait()
		node.RefusePosts(client.ErrOverloaded)
		wantCode(t, "by the backend", errOf(node.Post(t.Context(), "a", []byte("third"))), client.ErrUnavailable)
		if counted := node.Overloads.Load(); counted != 2 {
			t.Errorf("the API has counted %d", counted)
		}
	})
}

// repeating answers each post from its own blocks, as a real node answers a repeat.
type repeating struct {
	api.Backend
	receipt chain.Receipt
}

func (r repeating) Post(context.Context, pool.Request) ([]chain.Receipt, error) {
	return []chain.Receipt{r.receipt}, nil
}

// The operator may have given that block up, and overlooked this node.
func TestANodeThatIsNotLiveRepeatsAReceiptOnlyOnceItIsConfirmed(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		receipt := must(n.Add().Post(t.Context(), "a", []byte("x")))
		node := n.Add(func(c *api.Config) { c.Backend = repeating{c.Backend, receipt} })
		node.Stall()
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, http.StatusServiceUnavailable)
		node.Heal()
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, http.StatusOK)
	})
}

// catchingUp answers a post from a block that it fetches meanwhile.
type catchingUp struct {
	repeating
	fetch func()
}

func (c *catchingUp) Post(ctx context.Context, r pool.Request) ([]chain.Receipt, error) {
	c.fetch()
	return c.repeating.Post(ctx, r)
}

// That block may be from a peer that an order has overlooked. If it is recent, no later era can have begun yet.
func TestAReceiptFromAnOldBlockThatCameDuringThePostNeedsAQuorumsWord(t *testing.T) {
	for age, want := range map[time.Duration]int{0: http.StatusOK, timing.OrderWait: http.StatusServiceUnavailable} {
		run(t, func(t *testing.T, n *apitest.Network) {
			backend := new(catchingUp)
			node := n.Add(func(c *api.Config) { backend.Backend, c.Backend = c.Backend, backend })
			node.CutOff(client.Syncing)
			backend.receipt = must(n.Add().Post(t.Context(), "a", []byte("x")))
			block := n.Blocks()[backend.receipt.Height-1]
			backend.fetch = sync.OnceFunc(func() { node.Deliver(block) })
			time.Sleep(age)
			ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, want)
		})
	}
}

// slowToConfirm is a node whose validators need longer for their word than a read waits.
type slowToConfirm struct {
	catchingUp
	answersAt time.Time
}

func (s *slowToConfirm) Confirm() <-chan struct{} {
	answered := make(chan struct{})
	if !time.Now().Before(s.answersAt) {
		close(answered)
	}
	return answered
}

// See bug 10909. The block is old when it arrives, since its height has taken that long.
func TestANewReceiptWaitsForValidatorsThatAnswerSlowly(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		backend := new(slowToConfirm)
		node := n.Add(func(c *api.Config) { backend.Backend, c.Backend = c.Backend, backend })
		node.CutOff(client.Stalled)
		backend.receipt = must(n.Add().Post(t.Context(), "a", []byte("x")))
		block := n.Blocks()[backend.receipt.Height-1]
		backend.fetch = sync.OnceFunc(func() { node.Deliver(block) })
		time.Sleep(timing.OrderWait)
		backend.answersAt = time.Now().Add(8 * time.Second)
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, http.StatusOK)
	})
}

package api_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestOnlySignaturesPutAChangeOfTheCharterOnRecord(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		must(tokens.Add(grant("other", "a", 6)))
		draft := n.Propose(0)
		draft.Validators = append(draft.Validators, chaintest.Newcomer("new"))
		stale, huge, proposal := draft, draft, n.SignMotion(n.OperatorKey, draft)
		stale.Follows[0]++
		huge.MaxBlobs = chain.MaxBlobsPerBlock + 1
		for name, c := range map[string]struct {
			note *chain.Change
			want client.Code
		}{
			"unsigned":          {&chain.Change{Proposal: &draft}, client.ErrInvalid},
			"a validator's":     {&chain.Change{Proposal: n.SignMotion(n.Keys[0], draft)}, client.ErrInvalid},
			"a forged approval": {&chain.Change{Proposal: proposal, Approvals: []chain.Approval{{Validator: 2}}}, client.ErrInvalid},
			"a bad limit":       {&chain.Change{Proposal: n.SignMotion(n.OperatorKey, huge)}, client.ErrInvalid},
			"an announcement":   {n.Approved(draft, n.Anchor()), client.ErrInvalid},
			"stale":             {&chain.Change{Proposal: n.SignMotion(n.OperatorKey, stale)}, client.ErrStale},
			"of another era":    {&chain.Change{Era: 1, Proposal: proposal}, client.ErrStale},
		} {
			if _, err := node.PostChange(t.Context(), c.note); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		}
		carries := func(b chain.Block) bool { return len(b.Blobs()) > 0 }
		if slices.ContainsFunc(n.Blocks(), carries) {
			t.Error("a refused change is in a block")
		}
		shown := must(node.PostChange(t.Context(), &chain.Change{Proposal: proposal, Approvals: []chain.Approval{n.Approve(n.Keys[1], proposal)}}))
		if p := shown.Proposals[0]; p.ID != proposal.ID() || !slices.Equal(p.Lacking, []string{"v000", "v002", "v003"}) || p.Waits == "" || !slices.ContainsFunc(n.Blocks(), carries) {
			t.Errorf("it is shown as %+v", p)
		}
	})
}

func TestTheLimitsOfARunningServerFollowTheCharter(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		var batch [][]byte
		for i := range byte(200) {
			batch = append(batch, slices.Repeat([]byte{i}, chain.MaxBlobSize))
		}
		if _, err := node.PostBatch(t.Context(), "a", batch[:7]...); !errors.Is(err, client.ErrTooLarge) {
			t.Errorf("before: %v", err)
		}
		n.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 200, 200*chain.MaxBlobSize })
		if _, err := node.PostBatch(t.Context(), "a", batch...); err != nil {
			t.Errorf("after: %v", err)
		}
	})
}

func TestANodeThatIsNotLiveNamesNoCharterInForce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		for _, state := range []client.State{client.Syncing, client.Stalled} {
			node := n.Add()
			node.CutOff(state)
			asked := node.Node
			if _, err := asked.Charters(t.Context()); !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("%s: %v", state, err)
			}
			wantCode(t, "its links", errOf(asked.Links(t.Context(), 0)), client.ErrUnavailable)
			asked.AllowStale = true
			wantCode(t, "a stale read", errOf(asked.Charters(t.Context())), client.ErrUnavailable)
			if _, err := asked.Links(t.Context(), 0); err != nil {
				t.Errorf("%s, its links: %v", state, err)
			}
		}
	})
}

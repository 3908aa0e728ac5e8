package chain_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAHeaderIsDecodedUpToEachLimit(t *testing.T) {
	n := chaintest.New(1)
	for name, c := range map[string]struct {
		change func(*chain.Header)
		valid  bool
	}{
		"an empty blob":              {func(h *chain.Header) { h.Blobs[0].Size = 0 }, false},
		"the largest blob":           {func(h *chain.Header) { h.Blobs[0].Size = chain.MaxBlobSize }, true},
		"a larger one":               {func(h *chain.Header) { h.Blobs[0].Size = chain.MaxBlobSize + 1 }, false},
		"a chain id that is no name": {func(h *chain.Header) { h.ChainID = "?" }, false},
		"the longest namespace": {func(h *chain.Header) {
			h.Blobs[0].Namespace = chain.Namespace(strings.Repeat("z", chain.MaxNamespaceLength))
		}, true},
		"a longer one": {func(h *chain.Header) {
			h.Blobs[0].Namespace = chain.Namespace(strings.Repeat("z", chain.MaxNamespaceLength+1))
		}, false},
		"one with a brace":         {func(h *chain.Header) { h.Blobs[0].Namespace = "{" }, false},
		"the last round":           {func(h *chain.Header) { h.Round = chain.MaxRound }, true},
		"a later one":              {func(h *chain.Header) { h.Round = chain.MaxRound + 1 }, false},
		"the last proposer":        {func(h *chain.Header) { h.Proposer = chain.MaxValidators - 1 }, true},
		"one beyond it":            {func(h *chain.Header) { h.Proposer = chain.MaxValidators }, false},
		"a set with the last":      {func(h *chain.Header) { h.Heard.Add(chain.MaxValidators - 1) }, true},
		"a set with one beyond it": {func(h *chain.Header) { h.Heard.Add(chain.MaxValidators) }, false},
		"a set that is padded":     {func(h *chain.Header) { h.Heard = append(h.Heard, 0) }, false},
	} {
		h := n.Header(n.Anchor(), "demo", chaintest.Blob([]byte("a")))
		c.change(h)
		h.Rows = n.Extend(n.Anchor(), *h).Rows
		h.Sections, h.Traces = chain.SectionsRoot(h.Blobs), n.Extend(n.Anchor(), *h).Traces
		if _, err := chain.DecodeHeader(h.Append(nil)); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPauseHasOneEncodingInVersion0(t *testing.T) {
	n := chaintest.New(1)
	h := n.Header(n.Anchor(), "demo")
	h.Version, h.Pause = 0, 0x0102030405060708
	data := h.Append(nil)
	if got, err := chain.DecodeHeader(data); err != nil || got.Anchor() != h.Anchor() {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := chain.DecodeHeader(bytes.Replace(data, []byte{1, 2, 3, 4, 5, 6, 7, 8}, make([]byte, 8), 1)); err == nil {
		t.Error("a pause of nothing was decoded")
	}
}

func TestAnEchoHasOneEncodingInVersion0(t *testing.T) {
	n := chaintest.New(1)
	h := n.Header(n.Anchor(), "demo")
	h.Version, h.Echo = 0, 0x0102030405060708
	data := h.Append(nil)
	if got, err := chain.DecodeHeader(data); err != nil || got.Echo != h.Echo || got.Hash() != h.Hash() {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := chain.DecodeHeader(bytes.Replace(data, []byte{1, 2, 3, 4, 5, 6, 7, 8}, make([]byte, 8), 1)); err == nil {
		t.Error("an echo of nothing was decoded")
	}
}

func TestAHashIsExactly64HexDigits(t *testing.T) {
	hash := chain.Sum(nil)
	digits := hex.EncodeToString(hash[:])
	if got, err := chain.ParseHash(digits); got != hash || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
	for _, text := range []string{"", digits[2:], digits + "00", strings.Repeat("g", 64)} {
		if _, err := chain.ParseHash(text); err == nil {
			t.Errorf("%q was taken for a hash", text)
		}
	}
}

func TestTheCommonsIsOpenClosedOrAShare(t *testing.T) {
	for text, want := range map[string]chain.Commons{"open": chain.CommonsOpen, "closed": chain.CommonsClosed, "0.000001": 1} {
		got := chain.Commons(7)
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want || got.String() != text {
			t.Errorf("%q gave %s, %v", text, got, err)
		}
	}
	for _, text := range []string{"0", "", "shut"} {
		if err := new(chain.Commons).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestASetYieldsItsMembersInOrderUntilToldToStop(t *testing.T) {
	var s chain.Set
	for _, member := range []int{9, 0, 7} {
		s.Add(member)
	}
	var got []int
	for member := range s.All() {
		if got = append(got, member); member == 7 {
			break
		}
	}
	if !slices.Equal(got, []int{0, 7}) {
		t.Errorf("got %v", got)
	}
}

package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// marked returns an opening, two records with the same bytes, and a payload as a third.
func marked() []chain.Blob {
	same, p := chaintest.Blob([]byte("same")), chain.NewPayload([][]byte{[]byte("a payload")})
	return []chain.Blob{chain.NewOpening(0, 0, chain.Hash{1}), same.AsRecord(1, 1), same.AsRecord(1, 2), p.Pieces[0].AsPiece(), p.ManifestIn("log").Blob().AsRecord(1, 3)}
}

func withRecords(n *chaintest.Network) *chain.Header {
	h, _ := n.Appending(n.Anchor(), chain.Positions{}, "log", marked()...)
	return h
}

// Deployed contracts hash a leaf from the namespace, the commitment, the size and the mark of a manifest.
func TestAMarkLeavesTheLeafAndTheTraceAsTheyWere(t *testing.T) {
	n := beginningAt(4)
	h := withRecords(n)
	if err := n.ValidateHeader(n.Anchor(), h); err != nil {
		t.Fatal(err)
	}
	for i, ref := range h.Blobs {
		plain := chain.BlobRef{Namespace: ref.Namespace, Commitment: ref.Commitment, Size: ref.Size, Manifest: ref.Manifest}
		if err := n.BlobProof(h, i).Shows(plain); err != nil || chain.TraceOf(plain) != chain.TraceOf(ref) {
			t.Errorf("%+v: %v", ref.Mark, err)
		}
	}
}

func TestEveryMarkIsCoveredByTheHeaderTheRowAndTheSignature(t *testing.T) {
	n, blobs := beginningAt(4), marked()
	h, row := withRecords(n), chaintest.Row("log", blobs...)
	if decoded, err := chain.DecodeHeader(h.Append(nil)); err != nil || !slices.Equal(decoded.Blobs, h.Blobs) {
		t.Fatal(err)
	}
	for i, ref := range h.Blobs {
		for _, other := range []chain.Mark{{}, {Epoch: 1, Number: 9}, {Epoch: 9, Number: ref.Number}, {Epoch: 2, Replaces: 1}} {
			refs, post := slices.Clone(h.Blobs), n.SignPost(n.Keys[0], nil, []chain.BlobRef{ref}, 0)
			refs[i].Mark = other
			if _, err := h.Brief().Complete(refs); err == nil {
				t.Errorf("the header takes %+v for %+v", other, ref.Mark)
			}
			if chain.NewRow(refs, blobs, nil).Ref() == row.Ref() {
				t.Errorf("the row takes %+v for %+v", other, ref.Mark)
			}
			post.Refs = refs[i : i+1]
			if _, err := n.VerifyPost(post); err == nil {
				t.Errorf("the signature takes %+v for %+v", other, ref.Mark)
			}
		}
	}
}

func TestAHeaderWithASkippedRecordHasOneEncoding(t *testing.T) {
	n := beginningAt(4)
	row := chaintest.Row("log", marked()...)
	h, _ := n.Rows(n.Anchor(), "log", marked(), 5, chain.Set{0b100})
	if _, err := chain.DecodeHeader(h.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if completed, err := h.Brief().Complete(row.Refs()); err != nil || !bytes.Equal(completed.Append(nil), h.Append(nil)) {
		t.Errorf("the rows do not complete it: %v", err)
	}
	if _, err := chain.DecodeHeader(chain.AppendBlobRefs(h.Brief().Append(nil), row.Refs())); err == nil {
		t.Error("a mark that nothing covers is taken")
	}
}

func TestWhatIsNoPostOfAnOrderedNamespace(t *testing.T) {
	n, blob, other := beginningAt(4), chaintest.Blob([]byte("x")), chaintest.Blob([]byte("y"))
	for name, refs := range map[string][]chain.BlobRef{
		"two records":          {blob.AsRecord(1, 1).Ref("log"), other.AsRecord(1, 2).Ref("log")},
		"a piece and a blob":   {blob.AsPiece().Ref("log"), other.Ref("log")},
		"epoch 0":              {blob.AsRecord(0, 1).Ref("log")},
		"a manifest as piece":  {blob.AsManifest().AsPiece().Ref("log")},
		"a registry as record": {blob.AsRecord(1, 1).Ref(chain.RegistryNamespace)},
		"an epoch that falls":  {blob.As(chain.BlobRef{Mark: chain.Mark{Epoch: 1, Replaces: 1}}).Ref("log")},
	} {
		if err := n.CheckPost(refs); !errors.Is(err, chain.ErrNotAPost) {
			t.Errorf("%s: %v", name, err)
		}
	}
	old := chaintest.New(4)
	if old.ValidateHeader(old.Anchor(), old.Header(old.Anchor(), "log", blob.AsRecord(1, 1))) == nil {
		t.Error("version 1 takes a record")
	}
}

func TestAnOrderedNamespaceStaysSoAndTakesOnlyMarkedBlobs(t *testing.T) {
	n, blob := beginningAt(4), chaintest.Blob([]byte("x"))
	plain := n.FirstRegistry.With(chain.Registration{Name: "log", Writers: []chain.PublicKey{n.Keys[0].Public()}})
	ordered := plain.Ordering("log")
	removed := ordered.Without("log")
	for _, c := range []struct {
		registry chain.Registry
		blob     chain.Blob
		want     error
	}{
		{ordered, blob.AsRecord(1, 1), nil}, {ordered, blob.AsPiece(), nil}, {ordered, blob, chain.ErrOrdered},
		{plain, blob.AsRecord(1, 1), chain.ErrNotOrdered}, {plain, blob.AsPiece(), chain.ErrNotOrdered},
		{removed, blob, chain.ErrNotAuthorised}, {removed, blob.AsRecord(1, 1), chain.ErrNotAuthorised},
	} {
		post := n.Post(0, c.blob.Ref("log"))
		if err := c.registry.Authorise(post); !errors.Is(err, c.want) || !errors.Is(n.AdmitPost(n.Anchor(), &c.registry, post), c.want) {
			t.Errorf("%+v in %+v: %v", post.Refs()[0].Mark, c.registry, err)
		}
	}
	if err := errors.Join(ordered.CheckOrdered(&plain), removed.CheckOrdered(&ordered), n.ValidateRegistry(&removed)); err != nil {
		t.Error(err)
	}
	if plain.CheckOrdered(&ordered) == nil || removed.CheckOrdered(&plain) == nil || beginningAt(3).ValidateRegistry(&ordered) == nil {
		t.Error("a namespace is unordered again, or is ordered without a registration or before version 4")
	}
}

func TestThePositionsOfAllOrderedNamespacesFitInABlob(t *testing.T) {
	var refs []chain.BlobRef
	for i := range chain.MaxOrdered {
		refs = append(refs, chain.NewOpening(0, 0, chain.Hash{}).Ref(chain.Namespace(fmt.Sprintf("%s%04d", strings.Repeat("n", chain.MaxNamespaceLength-4), i))))
	}
	p := chain.Positions{}.After(refs)
	blob, err := chain.NewBlob(p.Blob().Bytes())
	decoded, _ := chain.DecodePositions(p.Blob().Bytes())
	if err != nil || blob.Commitment() != p.Hash() || decoded.Hash() != p.Hash() || decoded.Of(refs[7].Namespace).Epoch != 1 {
		t.Fatal(err)
	}
}

func TestAnEpochOfAnOrderInTheYear2200IsExactInJavaScript(t *testing.T) {
	if epoch := chain.Epoch(0).Next(7_258_118_400); epoch >= 1<<53 {
		t.Error(epoch)
	}
}

func FuzzPositionsAndRegistries(f *testing.F) {
	n := beginningAt(4)
	f.Add(chain.Positions{}.After(append(withRecords(n).Blobs, chain.NewOpening(0, 5, chain.Hash{}).Ref("z"))).Blob().Bytes())
	f.Add(new(n.FirstRegistry.Ordering("a").Ordering("log")).Append(nil))
	f.Add(chain.NewSections(withRecords(n).Blobs).Of("log").Append(nil))
	f.Add(n.SignPost(n.Keys[0], nil, withRecords(n).Blobs[1:2], 0).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 4<<10+32*len(data), func() {
			if p, err := chain.DecodePositions(data); err == nil && !bytes.Equal(p.Blob().Bytes(), data) {
				t.Errorf("%x decodes to positions that encode otherwise", data)
			}
		})
		if r, err := chain.DecodeRegistry(data); err == nil && !bytes.Equal(r.Append(nil), data) {
			t.Errorf("%x decodes to a registry that encodes otherwise", data)
		}
		if s, err := chain.DecodeSection("log", data); err == nil && !bytes.Equal(s.Append(nil), data) {
			t.Errorf("%x decodes to a section that encodes otherwise", data)
		}
		reencodes(t, data, chain.DecodeSignedPost)
	})
}

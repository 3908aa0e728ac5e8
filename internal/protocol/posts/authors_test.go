package posts_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestAHeaderNeedsAWritersValidAndUnusedSignatureForEachBlob(t *testing.T) {
	n, writer := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 2 * time.Second }), chaintest.Key("writer")
	open := n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{writer.Public()}})
	closed := open
	closed.Commons = chain.CommonsClosed
	committed := chaintest.Blob([]byte("committed"))
	s, err := store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{})
	if err == nil {
		defer s.Close()
		err = s.Commit(n.Block(n.Anchor(), "a", committed))
	}
	if err != nil {
		t.Fatal(err)
	}
	type (
		refs   = []chain.BlobRef
		signed = []chain.SignedPost
	)
	used, fresh, common := committed.Ref("a"), chaintest.Blob([]byte("fresh")).Ref("a"), committed.Ref("b")
	last := chaintest.Blob([]byte("last")).Ref("a")
	sign := func(at time.Duration, refs ...chain.BlobRef) signed { return signed{n.SignPost(writer, nil, refs, at)} }
	forged := signed{n.SignPost(n.Keys[0], nil, refs{fresh}, 0)}
	forged[0].Author = writer.Public()
	member, end := n.Post(0, common).Signed(), n.PostLifetime()
	for name, c := range map[string]struct {
		registry chain.Registry
		elapsed  time.Duration
		blobs    refs
		posts    signed
		valid    bool
	}{
		"a writer's post at its end":         {open, end, refs{fresh}, sign(0, fresh), true},
		"the rest of a batch":                {open, end, refs{fresh}, sign(0, used, fresh), true},
		"a batch around another post":        {open, end, refs{fresh, common, last}, sign(0, fresh, used, last), true},
		"old bytes, signed after the window": {open, end, refs{used}, sign(end, used), true},
		"a blob in the open commons":         {open, end, refs{common}, nil, true},
		"a signed blob in the open commons":  {open, end, refs{common}, signed{member}, true},
		"a blob in the closed commons":       {closed, end, refs{common}, nil, false},
		"a writer's post, commons closed":    {closed, end, refs{fresh}, sign(0, fresh), true},
		"a change, commons closed":           {closed, end, refs{committed.Ref(chain.RegistryNamespace)}, nil, true},
		"no signature":                       {open, end, refs{fresh}, nil, false},
		"that of another blob":               {open, end, refs{fresh, used}, sign(0, fresh), false},
		"a validator's":                      {open, end, refs{fresh}, signed{n.Post(0, fresh).Signed()}, false},
		"a forged one":                       {open, end, refs{fresh}, forged, false},
		"a forged one in the commons":        {open, end, refs{common}, forged, false},
		"one that has ended":                 {open, end + time.Millisecond, refs{fresh}, sign(0, fresh), false},
		"one that has not begun":             {open, end, refs{fresh}, sign(end+time.Millisecond, fresh), false},
		"one that has been used":             {open, end, refs{used}, sign(0, used), false},
	} {
		authors, err := posts.CheckAuthors(&host.Env{Charter: n.Charter, Store: s}, &c.registry, &chain.Header{Elapsed: c.elapsed, Blobs: c.blobs}, c.posts)
		if (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
		if _, named := authors[c.blobs[0]]; named != (c.valid && c.posts != nil) || named && authors[c.blobs[0]] != c.posts[0].Author {
			t.Errorf("%s: the authors are %v", name, authors)
		}
	}
}

func TestNoProposerCanSplitAWritersBatch(t *testing.T) {
	n, writer := chaintest.New(4), chaintest.Key("writer")
	registry := n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{writer.Public()}})
	s, err := store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	first, second := chaintest.Blob([]byte("first")).Ref("a"), chaintest.Blob([]byte("second")).Ref("a")
	batch := []chain.SignedPost{n.SignPost(writer, nil, []chain.BlobRef{first, second}, 0)}
	for name, blobs := range map[string][]chain.BlobRef{"the start": {first}, "a part": {second}, "another order": {second, first}} {
		if _, err := posts.CheckAuthors(&host.Env{Charter: n.Charter, Store: s}, &registry, &chain.Header{Blobs: blobs}, batch); err == nil {
			t.Errorf("a header with %s of a batch was accepted", name)
		}
	}
}

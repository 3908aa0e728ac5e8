package posts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/storage/store"
)

// bytesOf has every blob of these tests.
var bytesOf = map[chain.Hash]chain.Blob{}

func noted(blob chain.Blob) chain.Blob {
	bytesOf[blob.Commitment()] = blob
	return blob
}

// sift judges a block of validator 3 that has a row for each of some blobs.
func sift(env *host.Env, registry *chain.Registry, elapsed time.Duration, refs []chain.BlobRef, signed []chain.SignedPost) (chain.Set, posts.Authors, error) {
	verified, err := env.Charter.VerifyPosts(signed)
	if err != nil {
		return nil, nil, err
	}
	var rows []*chain.Row
	for _, ref := range refs {
		rows = append(rows, chain.NewRow([]chain.BlobRef{ref}, []chain.Blob{bytesOf[ref.Commitment]}, nil))
	}
	skips, err := posts.Sift(env, registry, elapsed, rows, verified)
	h := &chain.Header{Proposer: 3}
	h.SetRows(rows, skips)
	return skips, posts.AuthorsOf(env.Charter, h, verified), err
}

func TestAHeaderNeedsAWritersValidAndUnusedSignatureForEachBlob(t *testing.T) {
	n, writer := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 2 * time.Second }), chaintest.Key("writer")
	open := n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{writer.Public()}})
	closed := open
	closed.Commons = chain.CommonsClosed
	committed := noted(chaintest.Blob([]byte("committed")))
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
	used, fresh, common := committed.Ref("a"), noted(chaintest.Blob([]byte("fresh"))).Ref("a"), committed.Ref("b")
	last := noted(chaintest.Blob([]byte("last"))).Ref("a")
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
		skips, authors, err := sift(&host.Env{Charter: n.Charter, Store: s}, &c.registry, c.elapsed, c.blobs, c.posts)
		if (err == nil && skips == nil) != c.valid {
			t.Errorf("%s: it skips %v: %v", name, skips, err)
		}
		author := n.Validators[3].Key
		if c.posts != nil {
			author = c.posts[0].Author
		}
		if c.valid && authors[c.blobs[0]] != author {
			t.Errorf("%s: the authors are %v", name, authors)
		}
	}
	// A proposer must not have another author charged by adding a post of that author's which has ended.
	ended, own := n.SignPost(n.Keys[0], nil, refs{common}, 0), n.SignPost(n.Keys[1], nil, refs{common}, end)
	for _, both := range []signed{{ended, own}, {own, ended}, {ended, own, ended}} {
		if skips, authors, err := sift(&host.Env{Charter: n.Charter, Store: s}, &open, 2*end, refs{common}, both); err != nil || skips != nil || authors[common] != n.Validators[3].Key {
			t.Errorf("of a blob with two signatures it skips %v, and the authors are %v: %v", skips, authors, err)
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
	first, second := noted(chaintest.Blob([]byte("first"))).Ref("a"), noted(chaintest.Blob([]byte("second"))).Ref("a")
	batch := []chain.SignedPost{n.SignPost(writer, nil, []chain.BlobRef{first, second}, 0)}
	for name, blobs := range map[string][]chain.BlobRef{"the start": {first}, "a part": {second}, "another order": {second, first}, "that order, and a second copy": {second, first, second}} {
		if skips, _, _ := sift(&host.Env{Charter: n.Charter, Store: s}, &registry, 0, blobs, batch); skips.Len() != len(blobs) {
			t.Errorf("of a block with %s of a batch it skips only %v", name, skips)
		}
	}
}

func TestWhichBlobsABlockSkips(t *testing.T) {
	n := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = time.Minute })
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(make([]byte, chain.MaxBlobSize)), chaintest.Blob([]byte("the end"))})
	early, late := noted(payload.Pieces[0]), noted(payload.Pieces[1]).Ref("a")
	marked := noted(payload.ManifestIn("a").Blob()).Ref("a")
	plain, elsewhere, misplaced := marked, late, marked
	plain.Manifest, elsewhere.Namespace, misplaced.Namespace = false, "b", "b"
	wrong := payload.ManifestIn("a")
	wrong.Size, wrong.Pieces = 40, wrong.Pieces[:1]
	resized := noted(wrong.Blob()).Ref("a")
	env, _ := hosttest.New(t, n, n.Validators[0].Key)
	if err := env.Store.Commit(n.Block(n.Anchor(), "a", early)); err != nil {
		t.Fatal(err)
	}
	type refs = []chain.BlobRef
	post := func(at time.Duration, refs ...chain.BlobRef) []chain.SignedPost {
		return []chain.SignedPost{n.Post(at, refs...).Signed()}
	}
	now, after := 2*time.Second, time.Second+n.RetryWindow()
	for name, c := range map[string]struct {
		elapsed time.Duration
		listed  refs
		posts   []chain.SignedPost
		want    []int
	}{
		"a second copy":                     {now, refs{late, elsewhere, late}, nil, []int{2}},
		"a second copy of a post":           {now, refs{late, late}, append(post(0, late), post(0, late)...), []int{1}},
		"a committed blob":                  {now, refs{early.Ref("a"), late}, nil, []int{0}},
		"one whose retry window is over":    {after, refs{early.Ref("a")}, nil, nil},
		"a post of the commons that ended":  {after, refs{late, elsewhere}, post(0, late), []int{0}},
		"a manifest before its last piece":  {now, refs{marked, late}, nil, nil},
		"one that lacks a piece":            {now, refs{marked}, nil, []int{0}},
		"one whose piece is elsewhere":      {now, refs{elsewhere, marked}, nil, []int{1}},
		"one whose piece is skipped":        {now, refs{late, marked}, post(time.Hour, late), []int{0, 1}},
		"one whose first piece is too old":  {after, refs{late, marked}, nil, []int{1}},
		"one in another namespace":          {now, refs{late, misplaced}, nil, []int{1}},
		"one that misstates a piece's size": {now, refs{resized}, nil, []int{0}},
		"a plain copy beside it":            {now, refs{plain, late, marked}, nil, nil},
		"a mark on other bytes":             {now, refs{{Namespace: "a", Commitment: late.Commitment, Size: late.Size, Manifest: true}}, nil, []int{0}},
	} {
		skips, _, err := sift(env, &n.FirstRegistry, c.elapsed, c.listed, c.posts)
		if got := slices.Collect(skips.All()); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: it skips %v, want %v: %v", name, got, c.want, err)
		}
	}
}

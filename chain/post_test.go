package chain_test

import (
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func refsOf(ns chain.Namespace, texts ...string) (refs []chain.BlobRef) {
	for _, text := range texts {
		refs = append(refs, chaintest.Blob([]byte(text)).Ref(ns))
	}
	return refs
}

func TestASignatureCoversAllOfAPost(t *testing.T) {
	n, other := chaintest.New(4), chaintest.New(5)
	sign := func() chain.SignedPost {
		return n.SignTry(chaintest.Key("f000"), n.Ticket("f000"), refsOf("a", "one", "two"), time.Minute, chain.TriedAgo(0))
	}
	decoded, err := chain.DecodeSignedPost(sign().Append(nil))
	if _, invalid := n.VerifyPost(decoded); err != nil || invalid != nil || !reflect.DeepEqual(decoded, sign()) {
		t.Fatalf("%s came back as %+v: %v, %v", hex.EncodeToString(sign().Append(nil)), decoded, err, invalid)
	}
	if _, err := other.VerifyPost(sign()); err == nil {
		t.Error("a post verifies on another chain")
	}
	for name, change := range map[string]func(*chain.SignedPost){
		"namespace":                func(p *chain.SignedPost) { p.Refs = refsOf("b", "one", "two") },
		"second namespace":         func(p *chain.SignedPost) { p.Refs[1].Namespace = "b" },
		"order":                    func(p *chain.SignedPost) { p.Refs = refsOf("a", "two", "one") },
		"number of blobs":          func(p *chain.SignedPost) { p.Refs = p.Refs[:1] },
		"size":                     func(p *chain.SignedPost) { p.Refs[0].Size++ },
		"time":                     func(p *chain.SignedPost) { p.Time += time.Millisecond },
		"part of the time":         func(p *chain.SignedPost) { p.Time++ },
		"first try":                func(p *chain.SignedPost) { p.FirstTry.Millis++ },
		"statement of a first try": func(p *chain.SignedPost) { p.FirstTry.Stated = false },
		"author":                   func(p *chain.SignedPost) { p.Author, p.Ticket = n.Keys[0].Public(), nil },
		"ticket":                   func(p *chain.SignedPost) { p.Ticket = n.Ticket("f001") },
		"ticket's operator":        func(p *chain.SignedPost) { p.Ticket = new(n.IssueTicket(n.Keys[0], "f000", p.Author)) },
	} {
		p := sign()
		change(&p)
		if _, err := n.VerifyPost(p); err == nil {
			t.Errorf("a post verifies with another %s", name)
		}
		if _, err := n.VerifyPosts([]chain.SignedPost{sign(), p, sign()}); err == nil {
			t.Errorf("among good ones, a post verifies with another %s", name)
		}
	}
	for count := range 3 {
		if posts, err := n.VerifyPosts(slices.Repeat([]chain.SignedPost{sign()}, count)); err != nil || len(posts) != count {
			t.Errorf("%d of %d good posts verify together: %v", len(posts), count, err)
		}
	}
}

func TestWhoMayPostWhere(t *testing.T) {
	n := chaintest.New(4)
	open := n.FirstRegistry.With(chain.Registration{Name: "owned", Writers: []chain.PublicKey{chaintest.Key("writer").Public(), chaintest.Key("f001").Public()}})
	closed, revoking := open, open.Revoking(chaintest.Key("f001").Public())
	closed.Commons = chain.CommonsClosed
	for _, c := range []struct {
		registry chain.Registry
		author   string
		ticket   bool
		ns       chain.Namespace
		allowed  bool
	}{
		{open, "writer", false, "owned", true},
		{closed, "writer", false, "owned", true},
		{open, "v000", false, "owned", false},
		{open, "f000", true, "owned", false},
		{open, "v000", false, "free", true},
		{open, "f000", true, "free", true},
		{open, "f000", false, "free", false},
		{open, "writer", false, "free", false},
		{closed, "v000", false, "free", false},
		{closed, "f000", true, chain.RegistryNamespace, true},
		{open, "f001", true, "owned", true},
		{revoking, "f001", true, "owned", false},
		{revoking, "f001", true, "free", false},
	} {
		signed := n.SignPost(chaintest.Key(c.author), nil, refsOf(c.ns, "x"), 0)
		if c.ticket {
			signed.Ticket = n.Ticket(c.author)
		}
		post, err := n.VerifyPost(signed)
		if err == nil {
			err = c.registry.Authorise(post)
		}
		if c.allowed && err != nil || !c.allowed && !errors.Is(err, chain.ErrNotAuthorised) {
			t.Errorf("%s posting to %s with the commons %s: %v", c.author, c.ns, c.registry.Commons, err)
		}
	}
}

// Block time jumps ahead and is set back, by every amount and in every order, on a real chain and on a test chain.
func TestNoClockExtendsOrRevivesASignature(t *testing.T) {
	steps := []time.Duration{time.Second, 7 * time.Second, 50 * time.Second, 19 * 24 * time.Hour, -19 * 24 * time.Hour, -time.Minute}
	for _, retention := range []time.Duration{432 * time.Hour, 2 * time.Second} {
		n := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = retention })
		tip := chain.Anchor{Time: n.Time.Add(1000 * time.Hour), Elapsed: time.Hour}
		post := n.Post(tip.Elapsed+n.PostLead(), refsOf("a", "x")...)
		deadline := n.CommitsBy(tip, post.Time())
		var walk func(parent chain.Anchor, depth int)
		walk = func(parent chain.Anchor, depth int) {
			for _, step := range steps[:min(depth*len(steps), len(steps))] {
				child := chain.Anchor{Time: parent.Time.Add(step), Elapsed: n.ElapsedAt(parent, parent.Time.Add(step))}
				if post.ValidAt(child.Elapsed) && (child.Time > deadline || parent.Elapsed > post.End()) {
					t.Fatalf("the post commits by %s, but is valid in %+v after %+v", deadline, child, parent)
				}
				walk(child, depth-1)
			}
		}
		walk(tip, 5)
	}
}

func TestAGoodTicketVouchesForNoOtherLaterOn(t *testing.T) {
	n, refs := chaintest.New(4), []chain.BlobRef{chaintest.Blob([]byte("a")).Ref("a")}
	good := n.SignPost(chaintest.Key("f000"), n.Ticket("f000"), refs, 0)
	renamed, forged := *good.Ticket, *good.Ticket
	renamed.Name = "f001"
	forged.Signature[0]++
	for range 2 {
		for _, ticket := range []*chain.Ticket{good.Ticket, &renamed, &forged} {
			post := good
			post.Ticket = ticket
			if _, err := n.VerifyPost(post); (err == nil) != (ticket == good.Ticket) {
				t.Errorf("with %+v: %v", ticket, err)
			}
		}
		if _, err := n.VerifyPost(n.SignPost(chaintest.Key("f001"), good.Ticket, refs, 0)); err == nil {
			t.Error("another key has used the ticket")
		}
	}
}

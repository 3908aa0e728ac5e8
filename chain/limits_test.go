package chain_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAPostIsOneBlocksWorthOfDifferentBlobs(t *testing.T) {
	net := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 2 })
	sized := func(size int) []chain.BlobRef { return []chain.BlobRef{{Namespace: "a", Size: size}} }
	for _, refs := range [][]chain.BlobRef{refsOf("a", "1", "2"), refsOf(chain.RegistryNamespace, "1"), sized(1), sized(chain.MaxBlobSize)} {
		if err := net.CheckPost(refs); err != nil {
			t.Errorf("%v: %v", refs, err)
		}
	}
	for _, refs := range [][]chain.BlobRef{
		nil, refsOf("a", "1", "2", "3"), refsOf("a", "1", "1"), refsOf("no name", "1"), refsOf(chain.RegistryNamespace, "1", "2"),
		sized(0), sized(chain.MaxBlobSize + 1),
	} {
		if err := net.CheckPost(refs); !errors.Is(err, chain.ErrNotAPost) {
			t.Errorf("%v: %v", refs, err)
		}
	}
}

func TestAPostIsValidFromItsTimeThroughItsEnd(t *testing.T) {
	net := chaintest.New(4)
	post, lead := net.Post(time.Hour, refsOf("a", "1")...), net.PostLead()
	for _, c := range []struct {
		elapsed         time.Duration
		valid, admitted bool // in a block with that time, and by a node with such a tip
	}{
		{time.Hour - lead - 1, false, false}, {time.Hour - lead, false, true}, {time.Hour - 1, false, true},
		{time.Hour, true, true}, {post.End(), true, true}, {post.End() + 1, false, false},
	} {
		if err := net.AdmitPost(chain.Anchor{Elapsed: c.elapsed}, &net.FirstRegistry, post); post.ValidAt(c.elapsed) != c.valid || (err == nil) != c.admitted {
			t.Errorf("at %s it is valid: %t, and a node says %v", c.elapsed, post.ValidAt(c.elapsed), err)
		}
	}
	if err := net.AdmitPost(chain.Anchor{Elapsed: time.Hour}, &chain.Registry{Commons: chain.CommonsClosed}, post); !errors.Is(err, chain.ErrNotAuthorised) {
		t.Errorf("with the commons closed a node says %v", err)
	}
	if got := net.CommitsBy(chain.Anchor{Time: net.Time, Elapsed: time.Hour}, time.Hour); got != net.Time.Add(net.PostLifetime()) {
		t.Errorf("it commits by %s", got)
	}
}

func TestAPostsTimeCannotOverflow(t *testing.T) {
	net := chaintest.New(4)
	const latest = 200 * 365 * 24 * time.Hour
	for at, valid := range map[time.Duration]bool{-time.Millisecond: false, 0: true, latest: true, latest + time.Millisecond: false} {
		signed := net.SignPost(net.Keys[0], nil, refsOf("a", "1"), at)
		post, err := net.VerifyPost(signed)
		if _, undecoded := chain.DecodeSignedPost(signed.Append(nil)); (err == nil) != valid || (undecoded == nil) != valid || post.IsZero() == valid {
			t.Errorf("at %s: %v, %v", at, err, undecoded)
		}
	}
}

func TestAPostHasOneEncoding(t *testing.T) {
	net := chaintest.New(4)
	data := net.Post(0, refsOf("a", "1")...).Signed().Append(nil)
	const count, blob = 8 + 2, 32 + 4 // where the count of blobs is, and the size of each
	empty := append(append(data[:count:count], 0), data[count+1+blob:]...)
	data[len(data)-1] = 4
	for name, encoding := range map[string][]byte{"no blobs": empty, "a ticket that is neither there nor absent": data} {
		if _, err := chain.DecodeSignedPost(encoding); err == nil {
			t.Errorf("%s: decoded", name)
		}
	}
}

func TestARegistryMayGoUpToEachLimit(t *testing.T) {
	net := chaintest.New(4)
	writers := func(count int) chain.Registry {
		n := chain.Registration{Name: "a"}
		for i := range count {
			n.Writers = append(n.Writers, chaintest.Key(fmt.Sprint(i)).Public())
		}
		return net.FirstRegistry.With(n)
	}
	largest := net.FirstRegistry.With(registration("a", 0))
	for (chain.MaxBlobSize-len(largest.Append(nil)))%len(chain.PublicKey{}) != 0 {
		largest.Namespaces[0].Name += "a"
	}
	for i := range (chain.MaxBlobSize - len(largest.Append(nil))) / len(chain.PublicKey{}) {
		largest.Revoked = append(largest.Revoked, chain.PublicKey{byte(i >> 8), byte(i)})
	}
	for name, c := range map[string]struct {
		registry chain.Registry
		valid    bool
	}{
		"the most writers":               {writers(chain.MaxWriters), true},
		"one more":                       {writers(chain.MaxWriters + 1), false},
		"the whole rate in one share":    {net.FirstRegistry.With(registration("a", net.Rate())), true},
		"a whole blob":                   {largest, true},
		"the first validator revoked":    {net.FirstRegistry.Revoking(net.Keys[0].Public()), false},
		"a writer that is off the curve": {net.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{{2}}}), false},
	} {
		if err := net.VerifyRegistry(net.SignRegistry(net.OperatorKey, c.registry)); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoBlobHidesASecondChangeOfTheRegistry(t *testing.T) {
	net := chaintest.New(4)
	draft := *net.Header(net.Anchor(), "a")
	draft.Blobs = append(append(refsOf(chain.RegistryNamespace, "1"), refsOf("a", "2")...), refsOf(chain.RegistryNamespace, "3")...)
	if net.ValidateHeader(net.Anchor(), net.Extend(net.Anchor(), draft)) == nil {
		t.Error("a block carries two changes")
	}
}

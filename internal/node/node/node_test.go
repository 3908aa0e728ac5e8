package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestALoopThatDoesNotRunIsNotLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v view
		expect := func(want replica.State) {
			t.Helper()
			if got := v.status(); got.State != want {
				t.Errorf("the status is %+v, want %s", got, want)
			}
		}
		expect(replica.Syncing)
		v.set(replica.Status{State: replica.Live}, time.Now().Add(time.Second))
		time.Sleep(time.Second + overdue)
		expect(replica.Live)
		time.Sleep(time.Millisecond)
		expect(replica.Stalled)
	})
}

func TestAPostDoesNotWaitForALoopThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{posts: make(chan func(), callQueue)}
		n.view.set(replica.Status{State: replica.Live}, time.Now().Add(timing.IdleTick))
		submitted, forgotten, released := 0, 0, 0
		post := func(patience, within time.Duration, want error) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			began := time.Now()
			_, err := n.await(ctx, pool.Request{Released: func() { released++ }}, func(func([]chain.Receipt, error)) func() { submitted++; return func() { forgotten++ } })
			if !errors.Is(err, want) || time.Since(began) > within {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		}
		var loop sync.WaitGroup
		loop.Go(func() { (<-n.posts)() }) // It takes the first post, and nothing more.
		post(time.Second, time.Second, context.DeadlineExceeded)
		post(time.Minute, 3*time.Second, replica.ErrStalled)
		post(time.Minute, 0, replica.ErrStalled)
		if n.view.status().CannotCommit == "" {
			t.Error("the status does not say that the node cannot commit")
		}
		loop.Wait()
		(<-n.posts)()
		if n.abandoned.forget(); submitted != 1 || forgotten != 1 || released != 2 {
			t.Errorf("the replica was given %d posts, and told to forget %d; %d others were released", submitted, forgotten, released)
		}
	})
}

func TestOnlyAStallThatTheLoopHasWatchedCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v view
		for _, step := range []struct {
			after  time.Duration
			status replica.Status
			want   time.Duration
		}{
			{0, replica.Status{}, 0},
			{time.Second, replica.Status{Blocks: replica.Blocks{Rebuilding: true}}, 0},
			{time.Second, replica.Status{Height: 7}, 0},
			{time.Second, replica.Status{Height: 7}, time.Second},
			{time.Hour, replica.Status{Height: 7}, time.Second}, // It was frozen.
			{time.Second, replica.Status{Height: 7}, 2 * time.Second},
			{time.Second, replica.Status{Height: 8}, 0},
		} {
			time.Sleep(step.after)
			if v.set(step.status, time.Now()); v.stall() != step.want {
				t.Errorf("after %+v the stall is %v", step, v.stall())
			}
		}
	})
}

func TestAChainThatIsSeenToGrowIsNotInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var v view
		for second := range uint64(60) { // For 50 s it checks headers, and commits nothing.
			time.Sleep(time.Second)
			v.set(replica.Status{Sync: catchup.Progress{Target: 1000 + min(second, 50)}}, time.Now())
			if want := time.Duration(max(second, 50)-50) * time.Second; v.stall() != want {
				t.Fatalf("after %d s the stall is %v, not %v", second, v.stall(), want)
			}
		}
	})
}

func TestEvidenceIsBoundedForEachValidatorAcrossRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "evidence")
	for restart, liars := range [][]string{{"v001"}, {"v001"}, {"v001", "v002"}} {
		file := evidenceFile{path, map[string]int{}}
		for _, liar := range liars {
			for i := range 100 {
				logged, err := file.add(evidence{Validator: liar, Height: uint64(100*restart + i)})
				if err != nil || logged != (i < evidencePerValidator) {
					t.Fatalf("case %d against %s: logged %t, %v", i, liar, logged, err)
				}
			}
		}
	}
	text, err := os.ReadFile(path)
	if err != nil || bytes.Count(text, []byte("v001")) != evidencePerValidator || bytes.Count(text, []byte("v002")) != evidencePerValidator {
		t.Errorf("the file holds %s, %v", text, err)
	}
}

func TestEvidenceIsReadBackAsTheStatementsThatWereSigned(t *testing.T) {
	n := chaintest.New(4)
	file := evidenceFile{filepath.Join(t.TempDir(), "evidence"), map[string]int{}}
	var want []chain.Statement
	for signer, at := range []chain.Position{{Height: 7, Round: 2, Step: chain.Part, Index: 3}, {Height: 8, Step: chain.Precommit}} {
		era := chain.Era(40 * signer)
		a, b := n.SignInEra(n.Keys[signer], at, era, chain.Hash{1}), n.SignInEra(n.Keys[signer], at, era, chain.Hash{2})
		if _, err := file.add(newEvidence(n.Genesis, a, b)); err != nil {
			t.Fatal(err)
		}
		want = append(want, a, b)
	}
	if got, err := ReadEvidence(n.Genesis, file.path); err != nil || !slices.Equal(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
}

func FuzzEvidence(f *testing.F) {
	n, at := chaintest.New(4), chain.Position{Height: 7, Step: chain.Prevote}
	a, b := n.SignStatement(n.Keys[1], at, chain.Hash{1}), n.SignStatement(n.Keys[1], at, chain.Hash{2})
	line, _ := json.Marshal(newEvidence(n.Genesis, a, b))
	f.Add(line)
	path := filepath.Join(f.TempDir(), "evidence")
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		var statements []chain.Statement
		chaintest.CapAllocation(t, 64<<10+1024*len(file), func() { statements, _ = ReadEvidence(n.Genesis, path) })
		for _, s := range statements {
			if n.VerifyStatement(s) == nil && s.Signature != a.Signature && s.Signature != b.Signature {
				t.Fatalf("%+v verifies, and was never signed", s)
			}
		}
	})
}

func TestEvidenceIsKeptAfterALineThatWasCutShort(t *testing.T) {
	n, at := chaintest.New(4), chain.Position{Height: 7, Step: chain.Prevote}
	file := evidenceFile{filepath.Join(t.TempDir(), "evidence"), map[string]int{}}
	want := []chain.Statement{n.SignStatement(n.Keys[1], at, chain.Hash{1}), n.SignStatement(n.Keys[1], at, chain.Hash{2})}
	if err := os.WriteFile(file.path, []byte(`{"validator":"v0`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := file.add(newEvidence(n.Genesis, want[0], want[1])); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadEvidence(n.Genesis, file.path); err != nil || !slices.Equal(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
}

// Every fsync takes 2 s, so a pass of the loop with two of them takes 4. Its chain commits.
func TestAPostWaitsForALoopThatIsNoSlowerThanUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, status := &node{posts: make(chan func(), callQueue)}, replica.Status{State: replica.Live}
		n.view.set(status, time.Now())
		var loop sync.WaitGroup
		defer loop.Wait()
		loop.Go(func() {
			fsyncs(&n.view, 2*time.Second, 2*time.Second)
			n.view.set(status, time.Now())
			(<-n.posts)()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := n.await(ctx, pool.Request{}, func(done func([]chain.Receipt, error)) func() { done(nil, nil); return func() {} })
		if err != nil {
			t.Error(err)
		}
	})
}

func fsyncs(v *view, times ...time.Duration) {
	for _, took := range times {
		v.writes.timed(func() error { time.Sleep(took); return nil })
	}
}

func TestOnlyFsyncsThatEndOnAChainAsSlowExcuseALateLoop(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		target uint64
		fsyncs []time.Duration
		then   time.Duration
	}{
		"a slow disk hangs":        {0, []time.Duration{s / 2}, 4 * s},
		"another disk is quick":    {0, slices.Repeat([]time.Duration{s / 10}, 31), 0},
		"the others are far ahead": {3, []time.Duration{2 * s, 2 * s}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var v view
			v.set(replica.Status{State: replica.Live, Sync: catchup.Progress{Target: c.target}}, time.Now())
			fsyncs(&v, c.fsyncs...)
			if time.Sleep(c.then); !v.isStuck() {
				t.Errorf("%s, and the clients go on waiting", name)
			}
		})
	}
}

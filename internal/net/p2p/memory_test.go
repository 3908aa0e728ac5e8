package p2p

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Three times as many followers as the memory holds begin a frame each, and never finish it.
// The test is not parallel, since its 96 nodes would slow the tests that race a timeout.
func TestSlowLargeFramesDoNotDelayAPromptOne(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n, honest := start(t, validator(0)), start(t, follower(0))
	connect(honest, n)
	post := wire.Encode(fullPost)
	var slow []link
	for i := 1; i < maxFollowers; i++ {
		l := start(t, follower(i)).impersonate(n)
		for _, other := range slow {
			other.Write(keepalive)
		}
		slow = append(slow, l)
	}
	for _, l := range slow {
		l.Write(chunk(bulk, post[:100]))
	}
	time.Sleep(200 * time.Millisecond)
	began := time.Now()
	honest.Send(fullPost, n.key)
	eventually(t, "the honest post arrives", func() bool {
		for _, l := range slow {
			l.Write(keepalive)
		}
		return n.Counters().MessagesReceived == 1
	})
	if waited := time.Since(began); waited > 4*time.Second {
		t.Errorf("the post waited %v", waited)
	}
}

// Each hog gives its memory back just before it could be evicted as a newcomer, and asks again at once.
func TestStartingAfreshGainsAKeyNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frame = largeFrameBytes / 12
		b := newMemory(largeFrameBytes)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i := range maxFollowers {
			go func() {
				for ctx.Err() == nil {
					session, end := context.WithCancel(ctx)
					l, _ := b.acquire(session, chain.PublicKey{1, byte(i)}, frame, end)
					select {
					case <-session.Done():
					case <-time.After(11 * usageTolerance):
					}
					l.release()
					end()
				}
			}()
		}
		time.Sleep(5 * time.Second)
		for range 20 {
			began := time.Now()
			l, err := b.acquire(ctx, chain.PublicKey{2}, frame/3, func() { t.Error("the prompt sender was evicted") })
			if waited := time.Since(began); err != nil || waited > 0 {
				t.Fatalf("the prompt sender waited %v: %v", waited, err)
			}
			time.Sleep(100 * time.Millisecond)
			l.release()
			time.Sleep(900 * time.Millisecond)
		}
	})
}

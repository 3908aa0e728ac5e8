package signerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/signer"
)

// paced is a pace on a clock of its own, with blocks of a second.
type paced struct {
	pace
	now    time.Time
	target uint64
}

// A scene is how long the signer takes, and what the chain does meanwhile.
type scene struct {
	call, ping time.Duration
	lag        uint64
	isStalled  bool
}

var (
	slowLink = scene{call: 500 * time.Millisecond, ping: 500 * time.Millisecond, lag: 2}
	slowDisk = scene{call: 500 * time.Millisecond, lag: 2}
)

// play returns for how many of some seconds the signer was in use. The node makes four calls a block, if it has the time.
func (p *paced) play(seconds int, s scene) (used int) {
	for range seconds {
		if p.now = p.now.Add(time.Second); !s.isStalled {
			p.target++
		}
		if !p.isResting {
			for i := time.Duration(1); i <= 4 && i*s.call <= time.Second; i++ {
				p.count(s.call)
			}
			used++
		}
		p.judge(p.now, Progress{Height: p.target - s.lag, Target: p.target, BlockInterval: time.Second}, s.ping)
	}
	return used
}

func newPaced() *paced {
	p := &paced{now: time.Unix(1<<30, 0), target: 100}
	p.play(3, scene{})
	return p
}

func TestASignerIsRestedOnlyIfItsWaitsLeaveTheNodeBehind(t *testing.T) {
	for name, c := range map[string]struct {
		scene
		least, most int
	}{
		"a slow link":                  {slowLink, 2, 4},
		"a slow disk":                  {slowDisk, 4, 12},
		"the chain waits for it":       {scene{call: 500 * time.Millisecond, lag: 1}, 400, 400},
		"the node is behind by itself": {scene{call: time.Millisecond, lag: 50}, 400, 400},
		"the chain has stalled":        {scene{call: 500 * time.Millisecond, lag: 50, isStalled: true}, 395, 400},
	} {
		if used := newPaced().play(400, c.scene); used < c.least || used > c.most {
			t.Errorf("%s: the signer was in use for %d s of 400", name, used)
		}
	}
	p := newPaced()
	if p.play(1, slowLink); p.play(10, scene{lag: 2}) != 10 {
		t.Error("one hiccup has had it rested")
	}
}

func TestARestEndsOnceTheSignerIsQuickOrNeeded(t *testing.T) {
	for name, after := range map[string]scene{"quick": {}, "needed": {call: slowLink.call, ping: slowLink.ping, isStalled: true}} {
		p := newPaced()
		if p.play(60, slowLink); !p.isResting {
			t.Fatal("it is not rested")
		}
		if used := p.play(60, after); used < 55 {
			t.Errorf("once it was %s, it was in use for %d s of 60", name, used)
		}
	}
}

// puppet is a signer whose side of one session a test plays. It returns the address.
func puppet(t *testing.T, play func(node *stream)) string {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", must(tlsConfig(secret))))
	var playing sync.WaitGroup
	playing.Go(func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			node := newStream(socket.(*tls.Conn))
			if node.allow(time.Minute); node.encoder.Encode(&signer.Reply{}) == nil {
				play(node)
			}
		}
	})
	t.Cleanup(func() { listener.Close(); playing.Wait() })
	return listener.Addr().String()
}

// The signer answers the ping only once it has the next request.
func TestAPingDelaysNoRequest(t *testing.T) {
	pinged := make(chan struct{})
	c := dialSigner(t, puppet(t, func(node *stream) {
		var ping, request signer.Request
		err := node.read(&ping)
		if close(pinged); err == nil && node.read(&request) == nil {
			_ = errors.Join(node.encoder.Encode(&signer.Reply{}), node.encoder.Encode(&signer.Reply{Floor: request.Prove}))
		}
	}), secret)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx, func() {}) })
	defer running.Wait()
	defer stop()
	select {
	case <-pinged:
	case <-time.After(time.Minute):
		t.Fatal("there is no ping")
	}
	if reply, err := c.Call(&signer.Request{Prove: 7}); err != nil || reply.Floor != 7 {
		t.Errorf("the reply is %+v, and the error %v", reply, err)
	}
}

func TestANodeGoesOnWithoutASlowSignerUntilTheChainStalls(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := dialSigner(t, puppet(t, func(node *stream) {
		for node.read(new(signer.Request)) == nil {
			time.Sleep(100 * time.Millisecond)
			_ = node.encoder.Encode(&signer.Reply{})
		}
	}), secret)
	var target atomic.Uint64
	c.Progress = func() Progress { return Progress{Target: target.Load(), BlockInterval: 100 * time.Millisecond} }
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	changes := make(chan struct{}, 100)
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx, func() { changes <- struct{}{} }) })
	defer running.Wait()
	defer stop()
	for err := error(nil); err == nil && ctx.Err() == nil; target.Add(1) {
		_, err = c.Call(&signer.Request{})
	}
	expectTrouble(t, c, "it cannot use its signer: that answers so slowly")
	for range 2 {
		select {
		case <-changes:
		case <-ctx.Done():
			t.Fatal("the node is not told that the rest has begun and ended")
		}
	}
	expectTrouble(t, c, "<nil>")
}

func TestARefusalOutlastsItsSession(t *testing.T) {
	c, refusal := dialSigner(t, serve(t), secret), errors.New("its signer refuses")
	if c.RecentRefusal() != nil {
		t.Fatal("there is one from the start")
	}
	c.Reset(refusal)
	ctx, stop := context.WithTimeout(t.Context(), refusalLasts/2)
	defer stop()
	c.Run(ctx, stop)
	if expectTrouble(t, c, "<nil>"); c.RecentRefusal() != refusal {
		t.Error("the next session has hidden it")
	}
}

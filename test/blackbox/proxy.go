//go:build linux

package main

// A `barge proxy` runs beside the nodes. Its posts and reads go through the same checks as theirs, and this file adds what only it promises.

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

const proxy = "proxy"

// proxied are the namespaces that it serves. It is a writer of the first.
var proxied = []string{"cargo", "alpha"}

// startProxy starts one with an empty archive, at an address of its own.
func (r *run) startProxy(host string, nodes ...*node) *node {
	first, err := url.Parse(r.nodes[0].API)
	must(err)
	listen := net.JoinHostPort(host, first.Port())
	n := &node{Name: proxy, API: "http://" + listen, Home: filepath.Join(r.memory, fmt.Sprintf("archive-%x", fresh(4)))}
	n.args = []string{"proxy", "--genesis", r.file("genesis.json"), "--key", r.file("writer.key"), "--listen", listen, "--archive", n.Home, "--namespace", ordered}
	for _, ns := range proxied {
		n.args = append(n.args, "--namespace", ns)
	}
	for _, upstream := range nodes {
		n.args = append(n.args, "--node", upstream.API)
	}
	r.keepLog(n, filepath.Join(r.logs, "proxy-"+host+".log"))
	r.startNode(n)
	return n
}

// upstreams are the nodes that the run's proxy is given.
func (r *run) upstreams() []*node { return []*node{r.follower(2), r.follower(4), r.nodes[3]} }

func isProxied(c confirmed) bool { return slices.Contains(proxied, c.Namespace) }

// newFrame is a rollup's post, now and then of several blobs.
func (r *run) newFrame() *post {
	p := r.newPost(oneOf("altda", "nitro"), "cargo", 1)
	if rand.IntN(8) == 0 {
		p.blobs[0] = fresh(maxBlobSize + 1)
	}
	return p
}

// readProxied asks the proxy for a pointer that is true, false or of another namespace.
func (r *run) readProxied() {
	c, ok := r.saved.drawSuch(isProxied)
	if !ok {
		return
	}
	l, tip := c.ask("true"), r.tip.Load()
	switch dice := rand.IntN(10); {
	case dice == 0:
		l = misdirected(c)
	case dice == 1:
		l.Tag, l.Pointer, l.Height = "", "", c.Height+1
	case dice == 2 && c.sum == "":
		l.Tag, l.Pointer, l.Height = "", blobPointer(r.GenesisHash, l.NS, tip.Hash, tip.Height, l.Key), tip.Height
	case dice == 3:
		r.askHeight(oneOf(r.proxy, r.pick()), c.Height)
		return
	}
	r.read(r.proxy, l)
}

// askHeight reads a block's date by its height, as a rollup on Celestia does.
func (r *run) askHeight(n *node, height uint64) *Line {
	l := &Line{Kind: "height", Height: height}
	var reply struct {
		Result struct{ Header struct{ Time time.Time } }
	}
	call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"header.GetByHeight","params":[%d]}`, height)
	if json.Unmarshal(r.ask(l, n, "/celestia/alpha", call, nil, 8*time.Second), &reply); !reply.Result.Header.Time.IsZero() {
		l.Got = fmt.Sprint(reply.Result.Header.Time.UnixMilli())
	}
	return r.add(l)
}

// misleadProxy gives a new proxy some nodes, of which the first has a block that was given up, and asks it for that height.
func (r *run) misleadProxy(nodes []*node, height uint64) {
	n := r.startProxy(fmt.Sprint("127.0.1.", len(nodes)), nodes...)
	defer r.endNode(n, syscall.SIGKILL)
	until(3*time.Second, func() bool { sleep(0.1); return r.askHeight(n, height).Got != "" })
}

// readArchive asks the proxy for all that was confirmed in its namespaces up to a height, however old.
func (r *run) readArchive(through uint64, patience time.Duration) {
	r.saved.mu.Lock()
	all := filter(r.saved.all, func(c confirmed) bool { return isProxied(c) && c.Height <= through })
	r.saved.mu.Unlock()
	end := time.Now().Add(patience)
	for _, c := range all {
		until(time.Until(end), func() bool { return r.read(r.proxy, c.ask("")).Code == 200 })
		if r.read(r.proxy, c.ask("archived")).Code != 200 {
			return
		}
	}
}

// proxyFaults freezes, kills and cuts off each of the proxy's nodes in turn. It then damages the archive, kills the proxy, and takes all its nodes away.
func (r *run) proxyFaults(dice *rand.Rand) {
	var all sync.WaitGroup
	r.drain()
	for i, what := range shuffled(dice, []string{"pause", "kill", "cut", "pause"}) {
		n := r.upstreams()[i%3]
		heal := r.fail(what, n)
		for range 8 {
			all.Go(func() {
				p := r.newPost(oneOf("altda", "nitro"), "cargo", 1)
				p.tag = "spared"
				r.try(p, r.proxy, 8*time.Second)
			})
			all.Go(func() { // It is asked for a frame that it cannot have stored yet.
				for _, receipt := range r.try(r.newPost("altda", "alpha", 1), r.nodes[0], 8*time.Second).Receipts {
					r.read(r.proxy, confirmed{Receipt: receipt}.ask("spared"))
				}
			})
			sleep(0.6)
		}
		all.Wait()
		heal()
		r.settle(n)
	}

	defer r.mix()()
	for range 4 {
		all.Go(func() {
			for _, receipt := range r.try(r.newPost("altda", "cargo", 1), r.proxy, 8*time.Second).Receipts {
				sleep(3)
				files, _ := filepath.Glob(filepath.Join(r.proxy.Home, "*", "cargo", "blobs", "packs", "*", "*", "*"))
				for _, path := range files {
					if flipInPack(path, receipt.Commitment) {
						r.read(r.proxy, confirmed{Receipt: receipt}.ask("damaged"))
					}
				}
			}
		})
	}
	all.Wait()
	for range 3 {
		sleep(2 * dice.Float64())
		r.fail("kill", r.proxy)()
	}
	height := r.tip.Load().Height
	sleep(5)
	back := r.failAll("kill", r.upstreams()...)
	r.fail("stop", r.proxy)()
	r.readArchive(height, 5*time.Second)
	back()
	r.settle(r.nodes...)
}

// flipInPack changes a bit of a blob, if a pack has it. After 16 bytes, that has a row for each blob: commitment 32 | offset u32 | size u32.
func flipInPack(path, commitment string) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	row, b := make([]byte, 40), []byte{0}
	for at, end := int64(16), int64(17); at < end; at += 40 {
		if _, err := file.ReadAt(row, at); err != nil {
			break
		}
		from, size := int64(binary.BigEndian.Uint32(row[32:])), int64(binary.BigEndian.Uint32(row[36:]))
		if at == 16 {
			end = from
		}
		if hex.EncodeToString(row[:32]) == commitment && size > 0 {
			from += rand.Int64N(size)
			file.ReadAt(b, from)
			file.WriteAt([]byte{b[0] ^ 1<<rand.IntN(8)}, from)
			return true
		}
	}
	return false
}

func (v *verdict) proxy() {
	for _, l := range filter(slices.Concat(v.of["read"], v.of["post"]), func(l *Line) bool { return l.Node == proxy }) {
		v.expect(l.Code != 410, "X1", "the proxy said 410", l)
		switch {
		case l.Tag == "archived":
			v.timing(l.Code == 200, l.T0-5, l.T1, "X1 U3", "the proxy does not serve a frame that was confirmed in its namespace", l)
		case l.Tag == "true" && covering(v.of["timely"], l.T0-stale, l.T1) != nil:
			v.timing(l.Code == 200, l.T0-stale, l.T1, "X1", "the proxy refused a frame while nothing had failed", l)
		case l.Tag == "spared":
			usual := map[string]float64{"post": 1.5}[l.Kind] // a block's interval, and its rounds
			v.timing(l.Code == 200 && l.T1-l.T0 < usual+3, l.T0, l.T1, "X2", "a node that had failed cost a "+l.Kind+" through the proxy its answer, or 3 s", l)
		}
	}
	for _, l := range v.of["height"] {
		if l.Got != "" && l.Height <= v.top() {
			v.answer(l.Got == fmt.Sprint(v.chain[l.Height].Time.UnixMilli()), "B1", "a read by height gave the date of a block that the chain does not have", l)
		}
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
)

var validators = running[:archive]

// story takes a network into an [oldhomes.State].
type story struct {
	*network
	oldhomes.Record
}

func recordState(state oldhomes.State) {
	s := &story{network: &network{dir: must(os.MkdirTemp("", "barge-record-")), processes: map[int]*exec.Cmd{}}}
	defer os.RemoveAll(s.dir)
	defer s.signal(syscall.SIGKILL, running...)
	s.run("init", "--dir", ".", "--base-port", fmt.Sprint(*basePort), "--followers", "1", "--block-interval", "100ms")
	s.shell("sed -i 's/archive = false/archive = true/' f000/config.toml")
	s.start()
	s.save("the first blob")
	map[oldhomes.State]func(){
		oldhomes.Plain: func() {}, oldhomes.Signer: s.splitAndRotate, oldhomes.TwoOrders: s.orderTwice, oldhomes.Overlooked: s.overlookTheArchive, oldhomes.Restored: s.restore,
		oldhomes.ProxyAndSigner: func() { s.withProxy(s.splitAndRotate) }, oldhomes.ProxyAndOrder: func() { s.withProxy(s.orderOnce) },
	}[state]()
	s.signal(syscall.SIGKILL, running...)
	s.shell("rm -rf backup f000/data/store/spare")
	check(os.WriteFile(filepath.Join(s.dir, oldhomes.RecordFile), must(json.Marshal(s.Record)), 0o644))
	pack(s.dir, fmt.Sprintf("%s-%s.tar.zst", *out, state))
}

func (s *story) shell(line string) {
	c := exec.Command("sh", "-ec", line)
	c.Dir, c.Stderr = s.dir, os.Stderr
	check(c.Run())
}

func (s *story) save(blob string) {
	var saved chain.Receipt
	check(json.Unmarshal(post("/v1/namespaces/"+oldhomes.Namespace+"/blobs", []byte(blob)), &saved))
	for _, path := range []string{fmt.Sprint("/v1/blobs/", saved.Commitment), fmt.Sprint("/v1/blocks/", saved.Height, "/blobs/", saved.Index)} {
		s.Answers = append(s.Answers, must(oldhomes.Answer{Path: path}.Ask(api(0))))
	}
	time.Sleep(time.Second)
}

func (s *story) rotate(home string) { s.run("charter", "rotate", "--home", home, "--node", api(1)) }

func (s *story) splitAndRotate() {
	s.signal(syscall.SIGTERM, 0)
	s.run("signer", "init", "--home", "v000", "--to", oldhomes.SignerHome, "--address", address(5, 0))
	signer := s.command("signer", "--home", oldhomes.SignerHome)
	check(signer.Start())
	defer signer.Wait()
	defer signer.Process.Kill()
	s.start(0)
	s.rotate(oldhomes.SignerHome)
	s.run("charter", "show", "--checkpoint", "--genesis", "genesis.json", "--node", api(1))
	s.run("charter", "propose", "--set", "max_blobs=12", "--operator-key", "operator.key", "--genesis", "genesis.json", "--node", api(1))
	s.save("after the rotation")
}

// undoARotation leaves the validators running under an order. The archive is stopped, and has the rotation's blocks only if it ran meanwhile.
func (s *story) undoARotation(meanwhile []int) {
	s.signal(syscall.SIGTERM, archive)
	s.signal(syscall.SIGTERM, validators...)
	s.shell("cp -a v000/data/store backup")
	s.start(meanwhile...)
	s.rotate("v003")
	time.Sleep(8 * time.Second)
	s.signal(syscall.SIGTERM, running...)
	s.order("backup", "v000")
	s.start(validators...)
	s.save("after the order")
}

// order gives the validators a copy of a store, and an order that keeps a home's blocks.
func (s *story) order(store, home string) {
	s.shell("for v in v00?; do rm -r $v/data/store; cp -a " + store + " $v/data/store; rm -f $v/data/store/spare; done")
	s.run("order", "--home", home, "--operator-key", "operator.key", "--output", "order.json")
	s.shell("for v in v00?; do cp order.json $v; done")
}

func (s *story) orderOnce() {
	s.undoARotation(validators)
	s.start(archive)
}

// withProxy puts frames through a proxy before and after something happens, and kills it once it has archived them.
func (s *story) withProxy(happen func()) {
	url := "http://" + address(5, 1)
	proxy := s.command("proxy", "--genesis", "genesis.json", "--namespace", oldhomes.Namespace, "--archive", oldhomes.ProxyArchive,
		"--listen", address(5, 1), "--node", api(1), "--node", api(2), "--node", api(3))
	check(proxy.Start())
	defer proxy.Wait()
	defer proxy.Process.Kill()
	put := func(when string) {
		for _, frame := range []string{"a frame " + when, strings.Repeat("a frame in pieces "+when, 10_000)} {
			var pointer oldhomes.Answer
			await(func() bool {
				pointer, _ = oldhomes.Answer{Path: "/altda/" + oldhomes.Namespace + "/put", Request: frame}.Ask(url) // It may be starting.
				return pointer.Status == http.StatusOK
			})
			s.ProxyAnswers = append(s.ProxyAnswers, must(oldhomes.Answer{Path: fmt.Sprintf("/altda/%s/get/0x%x", oldhomes.Namespace, pointer.Body)}.Ask(url)))
		}
	}
	put("before")
	happen()
	put("after")
	time.Sleep(5 * time.Second)
	fmt.Println(string(must(oldhomes.Answer{Path: "/v1/archive"}.Ask(url)).Body))
}

func (s *story) orderTwice() {
	s.undoARotation(validators)
	s.start(archive)
	time.Sleep(10 * time.Second) // The void charter would have begun by then.
	s.signal(syscall.SIGTERM, 0, 1)
	time.Sleep(2 * time.Second)
	s.signal(syscall.SIGTERM, running...)
	s.order("f000/data/store", "f000")
	s.shell("cp order.json f000; sed -i 's/archive = false/archive = true/' v00?/config.toml")
	for _, v := range validators {
		s.awaitFailure(v, "")
	}
}

func (s *story) overlookTheArchive() {
	s.undoARotation(running)
	s.awaitFailure(archive, "cannot rebuild")
}

func (s *story) restore() {
	s.shell("mkdir -p backup/data; cp -a v000/config.toml v000/genesis.json v000/node.key backup")
	s.rotate("v003")
	time.Sleep(10 * time.Second)
	s.save("after the rotation")
	s.signal(syscall.SIGTERM, running...)
	s.shell("mv v000/data/store backup/data; rm -r v000; mv backup v000")
	s.awaitFailure(0, "cannot rebuild")
}

// awaitFailure restarts a node until it exits by itself with some words.
func (s *story) awaitFailure(node int, words string) {
	await(func() bool {
		var said strings.Builder
		c := s.command("node", "--home", names[node])
		c.Stderr = &said
		check(c.Start())
		defer time.AfterFunc(5*time.Second, func() { _ = c.Process.Kill() }).Stop()
		_ = c.Wait() // The code says how it ended.
		failed := c.ProcessState.ExitCode() == 1 && strings.Contains(said.String(), words)
		if failed {
			fmt.Print(said.String())
		}
		return failed
	})
}

// Interfaces times every interface that users call, beside a plain server that hashes and writes, and prints a Markdown table.
//
//	make build && go run ./bench/interfaces
//
// It starts four validators and two followers, and stops all that it starts. A run takes about four minutes, and 8 GB under $TMPDIR.
// The nodes' logs go to the file $LOG. Package client is this checkout's, so to time an older one, copy this folder into its checkout.
package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

const (
	small, full, frame, large = 2 << 10, 128 << 10, 768 << 10, 16 << 20
	span                      = 3 * time.Second       // the longest that a rate is measured for
	roundTrip                 = 50 * time.Millisecond // of the distant rows
)

var (
	barge, only, work, plain string // plain is the baseline's server
	port, readsPerSecond     int

	web     = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: time.Minute}
	running sync.Map // of *exec.Cmd
)

func main() {
	flag.StringVar(&barge, "barge", "./barge", "the `binary` to time")
	flag.StringVar(&only, "only", "large,small,wide,requests", "the parts to run")
	flag.IntVar(&port, "port", 14800, "the first of 80 ports")
	flag.IntVar(&readsPerSecond, "reads-per-second", 0, "the follower's limit for one address; a public node's default is 1000")
	folder := flag.String("serve", "", "only serve a `folder`, as the baseline")
	flag.Parse()
	if plain = at(70); *folder != "" {
		serveBaseline(*folder)
	}
	work = must(os.MkdirTemp("", "interfaces"))
	check(os.Setenv("RUNTIME_DIRECTORY", must(os.MkdirTemp(work, "run"))))
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt, syscall.SIGTERM)
	go func() { <-interrupted; check(errors.New("interrupted")) }()
	start(must(os.Executable()), "-serve", work, "-port", fmt.Sprint(port))
	await(func() bool { return isUp(plain + "/") })
	fmt.Println("| Interface | Input | Barge | Baseline |\n|---|---|---|---|")
	wide := []string{"--max-blobs", "4096", "--block-bytes", "64MiB"}
	for _, n := range []*network{
		{"large", 32, 240, full, wide}, {"small", 20000, 3, small, nil}, {"wide", 200, 1000, small, wide}, {"requests", 2, 1, full, wide},
	} {
		if slices.Contains(strings.Split(only, ","), n.name) {
			n.run()
		}
	}
	stopAll()
}

// serveBaseline is http.FileServer. It hashes, writes and syncs what is posted.
func serveBaseline(folder string) {
	work = folder
	http.Handle("GET /", http.FileServer(http.Dir(work)))
	http.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) { store(r.Body, "posted") })
	log.Fatal(http.ListenAndServe(plain[7:], nil))
}

func store(from io.Reader, name string) {
	f := must(os.Create(filepath.Join(work, name)))
	defer f.Close()
	must(io.CopyBuffer(io.MultiWriter(f, sha256.New()), struct{ io.Reader }{from}, make([]byte, 256<<10)))
	check(f.Sync())
}

// network is four validators and two followers with a made-up past. The second follower starts late, and empty.
type network struct {
	name                string
	blocks, blobs, size int
	flags               []string
}

func (n *network) path(name string) string { return filepath.Join(work, "net", name) }

func (n *network) node(name string) *exec.Cmd { return start(barge, "node", "--home", n.path(name)) }

func (n *network) client(url string) *client.Client {
	return must(client.New(client.Config{Genesis: must(chain.ParseGenesis(must(os.ReadFile(n.path("genesis.json"))))), Nodes: []string{url}}))
}

func (n *network) command(args ...string) *exec.Cmd {
	return exec.Command(barge, append(args, "--node", follower(), "--genesis", n.path("genesis.json"))...)
}

func (n *network) proxy(node, namespace string) (stop func()) {
	p := start(barge, "proxy", "--genesis", n.path("genesis.json"), "--node", node, "--namespace", namespace, "--archive", n.path("archive"), "--listen", at(60)[7:])
	return func() { end(p); os.RemoveAll(n.path("archive")) }
}

func follower() string { return at(17) }

func (n *network) run() {
	must(exec.Command(barge, append([]string{"init", "--dir", n.path(""), "--base-port", fmt.Sprint(port), "--behind", "f001", "--history", fmt.Sprint(n.blocks),
		"--history-blobs", fmt.Sprint(n.blobs), "--history-blob-size", fmt.Sprint(n.size)}, n.flags...)...).Output())
	config := n.path("f000/config.toml")
	check(os.WriteFile(config, bytes.Replace(must(os.ReadFile(config)), []byte("reads_per_second = 0"), fmt.Append(nil, "reads_per_second = ", readsPerSecond), 1), 0o600))
	var nodes []*exec.Cmd
	for _, name := range []string{"v000", "v001", "v002", "v003", "f000"} {
		nodes = append(nodes, n.node(name))
	}
	await(func() bool {
		return isUp(follower()+"/readyz") && number(follower()+"/v1/status", "height") > n.blocks+1
	})
	switch n.name {
	case "requests":
		n.requests()
	case "large":
		n.oldBlobs()
		fallthrough
	default:
		n.fromFarBehind()
	}
	for _, p := range nodes {
		end(p)
	}
	os.RemoveAll(n.path(""))
}

func at(offset int) string { return fmt.Sprint("http://127.0.0.1:", port+offset) }

func random(size int) []byte { data := make([]byte, size); rand.Read(data); return data }

func await(holds func() bool) {
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 90*time.Second {
			check(errors.New("gave up waiting"))
		}
	}
}

func start(program string, args ...string) *exec.Cmd {
	p := exec.Command(program, args...)
	p.Stderr = must(os.OpenFile(cmp.Or(os.Getenv("LOG"), os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	check(p.Start())
	running.Store(p, true)
	return p
}

func end(p *exec.Cmd) {
	defer time.AfterFunc(10*time.Second, func() { p.Process.Kill() }).Stop()
	p.Process.Signal(syscall.SIGTERM)
	p.Wait()
	running.Delete(p)
}

func stopAll() {
	running.Range(func(p, _ any) bool { end(p.(*exec.Cmd)); return true })
	os.RemoveAll(work)
}

func must[T any](value T, err error) T { check(err); return value }

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		stopAll()
		os.Exit(1)
	}
}

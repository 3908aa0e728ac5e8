//go:build long

package open

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func (c *console) startNginx(dir, site string) {
	config := "daemon off; master_process off; pid nginx.pid; events {}\nhttp { access_log off;\n"
	for _, module := range strings.Fields("client_body proxy fastcgi uwsgi scgi") {
		config += fmt.Sprintf("%s_temp_path %[1]s;\n", module)
	}
	c.Must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config+site+"}"), 0o644))
	path, _ := exec.LookPath("nginx")
	c.Must(harness.Program(c.t, "nginx", cmp.Or(path, "/usr/sbin/nginx"), "-p", dir, "-c", "nginx.conf", "-e", "stderr").Start())
}

// behindNginx starts the only node behind deploy/nginx.conf, in which it replaces some pairs of texts. The client has a token, unless posts are open.
func (c *console) behindNginx(edits ...string) (client.Node, *tls.Config) {
	isOpen := false
	c.Configure(c.All[0], func(config *home.Config) { config.API.ReadsPerSecond, isOpen = 0, config.API.OpenPosts })
	c.launch()
	dir, address := c.t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(c.t, 1))
	trust := &tls.Config{RootCAs: apitest.WriteCertificate(filepath.Join(dir, "fullchain.pem"), filepath.Join(dir, "privkey.pem"))}
	site, err := os.ReadFile(filepath.Join(harness.Root(), "deploy", "nginx.conf"))
	c.Must(err)
	c.startNginx(dir, strings.NewReplacer(append(edits, "127.0.0.1:7001", strings.TrimPrefix(c.All[0].API, "http://"), "listen 443", "listen "+address,
		"/etc/letsencrypt/live/edge-7.example.org", dir)...).Replace(string(site)))
	transport := &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true, ExpectContinueTimeout: harness.Patience}
	node := client.Node{URL: "https://" + address, HTTP: &http.Client{Transport: transport}}
	if !isOpen {
		node.Token = c.addToken()
	}
	c.Eventually("a post is saved through nginx", func() error { _, err := node.Post(c.Context(), "acme", []byte("first")); return err })
	return node, trust
}

func TestOneReadersStreamsLockNobodyOutOfNginx(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, func(o *devnet.Options) { o.BlockInterval = time.Second })
	batcher, trust := c.behindNginx()
	elsewhere := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	reader := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DialContext: elsewhere.DialContext}}
	for range 300 { // Each takes two of the 512 connections that nginx has by default.
		if stream, err := reader.Get(batcher.URL + "/v1/events?namespace=acme"); err == nil {
			defer stream.Body.Close()
		}
	}
	if _, err := batcher.Post(c.Context(), "acme", []byte("second")); err != nil {
		t.Errorf("the batcher is locked out: %.200v", err)
	}
}

func TestNginxCountsStreamsOfRecordsAsStreams(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1)
	node, _ := c.behindNginx("barge_streams 64", "barge_streams 2")
	for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
		stream, err := node.HTTP.Get(node.URL + "/v1/namespaces/acme/records?from_height=1")
		c.Must(err)
		defer stream.Body.Close()
		if stream.StatusCode != want {
			t.Errorf("stream %d of two gets %d", i+1, stream.StatusCode)
		}
	}
}

func TestNginxLimitsReadsByRPC(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1)
	node, _ := c.behindNginx("rate=1000r/s", "rate=1r/m", "burst=1000", "burst=10")
	const reads, call = 40, `{"jsonrpc":"2.0","id":1,"method":"blob.GetAll","params":[1,[]]}`
	for range reads {
		answer, err := node.HTTP.Post(node.URL+"/celestia/acme", "application/json", strings.NewReader(call))
		c.Must(err)
		if answer.Body.Close(); answer.StatusCode == http.StatusTooManyRequests {
			return
		}
	}
	t.Errorf("%d reads were served, with a limit of 10", reads)
}

func TestNginxPassesABatchThatFitsALargeBlock(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, func(o *devnet.Options) { o.BlockInterval, o.MaxBlobs, o.BlockBytes = time.Second, 4096, 64<<20 })
	node, _ := c.behindNginx()
	if status, answer := c.postBatch(node, 330, chain.MaxBlobSize); status != http.StatusOK {
		t.Errorf("two thirds of a block got %d: %.100q", status, answer)
	}
}

func TestStalledBatchesLockNobodyOutOfNginx(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1)
	c.Configure(c.All[0], func(config *home.Config) { config.API.OpenPosts = true })
	node, trust := c.behindNginx()
	elsewhere := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	for range 60 {
		stalled, err := tls.DialWithDialer(elsewhere, "tcp", strings.TrimPrefix(node.URL, "https://"), trust)
		c.Must(err)
		defer stalled.Close()
		_, err = fmt.Fprintf(stalled, "POST /v1/namespaces/slow/batches HTTP/1.1\r\nHost: 127.0.0.1\r\n"+
			"Content-Type: multipart/form-data; boundary=b\r\nContent-Length: %d\r\n\r\n--b\r\n\r\n%20000s", 6*chain.MaxBlobSize, "")
		c.Must(err)
	}
	time.Sleep(time.Second)
	answer, err := node.HTTP.Post(node.URL+"/altda/acme/put", "application/octet-stream", bytes.NewReader(harness.RandomBytes(1<<20)))
	c.Must(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Errorf("another address's frame got %d", answer.StatusCode)
	}
}

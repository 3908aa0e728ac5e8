//go:build long

package test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// stepsUnder returns a section's commands.
func stepsUnder(t *testing.T, heading string) []string {
	return slices.Collect(strings.Lines(strings.Join(codeUnder(t, "docs/runbook.md", heading), "")))
}

// runStep runs a command of the runbook on a node. It stands in for sudo, and has folders of its own.
func runStep(t *testing.T, p *devnet.Process, line, backups string) ([]byte, error) {
	local := strings.NewReplacer("sudo -u barge barge", harness.Binary(t), "sudo barge", harness.Binary(t), "/var/lib/barge", string(p.Dir), "/backup", backups)
	return exec.CommandContext(t.Context(), "bash", "-ec", local.Replace(line)).CombinedOutput()
}

// followRunbook runs a section's commands, and stands in for systemd.
func followRunbook(t *testing.T, n *harness.Network, p *devnet.Process, heading, backups string) {
	t.Helper()
	for _, line := range stepsUnder(t, heading) {
		if strings.HasPrefix(line, "sudo systemctl start") || strings.HasPrefix(line, "sudo systemctl enable --now") {
			n.Start(p)
		} else {
			expectStep(t, p, line, backups, "")
		}
	}
}

func TestTheRunbooksStepsLoseAndLeakNothing(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1))
	validator, p, backups := n.Validators[0], n.Followers[0], t.TempDir()
	save := func() []byte {
		blob := harness.RandomBytes(100)
		height := n.Post(validator, "a", blob)[0].Height
		n.WaitStatus(p, "has the blob", func(s client.Status) bool { return s.Height >= height })
		return blob
	}
	has := func(stores string, blob []byte) bool {
		segments, _ := filepath.Glob(filepath.Join(stores, "blobs", "*.seg"))
		return slices.ContainsFunc(segments, func(path string) bool {
			data, _ := os.ReadFile(path)
			return bytes.Contains(data, blob)
		})
	}
	leaked, err := harness.Barge(t, "token", "add", "acme", "--home", string(p.Dir), "--namespace", "a")
	n.Must(err)
	earlier := save()
	followRunbook(t, n, p, "Backups", backups)
	if out, err := runStep(t, p, "test -f /backup/0*/home/node.key; find /backup/0* -perm /077", backups); err != nil || len(out) > 0 {
		t.Errorf("others can read the backup of the key: %v\n%s", err, out)
	}
	later := save()
	n.Must(n.All.Stop()) // No peer can make up for a loss from here on.

	n.Must(os.RemoveAll(string(p.Dir.Tokens())))
	followRunbook(t, n, p, "Restoring a node", backups)
	if !has(p.Dir.Store(), later) {
		t.Error("the restore has replaced a store that had more")
	}
	tokens, err := p.Dir.Tokens().List()
	if closed, _ := p.Dir.Tokens().InUse(); err != nil || len(tokens) > 0 || !closed {
		t.Errorf("the restored node takes posts with %s or with no token: %v", leaked, err)
	}

	n.Must(p.WaitServing(n.Context()))
	n.Must(errors.Join(p.Stop(), p.Wipe()))
	n.Start(p)
	n.Must(p.WaitServing(n.Context()))
	followRunbook(t, n, p, "Backups", backups)
	if !has(filepath.Join(backups, "*", "store"), earlier) {
		t.Error("the backup of an empty disk has spoiled the last good one")
	}
	n.Must(p.WaitServing(n.Context()))
}

func TestTheRunbooksBackupRestoresAValidatorAndSeedsAFollower(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), func(o *devnet.Options) { o.History.Blocks, o.History.Behind = 500, []string{"f000"} })
	validator, follower, backups := n.Validators[3], n.Followers[0], t.TempDir()
	n.Start(n.Validators...)
	n.WaitReady(n.Validators...)
	load := n.Load(n.Validators[:3]...)
	load.WaitSaved(10)
	backedUp := n.Status(validator).Height
	followRunbook(t, n, validator, "Backups", backups)
	load.WaitSaved(10)

	n.Kill(validator)
	n.Must(os.RemoveAll(string(validator.Dir)))
	n.Must(os.Mkdir(string(validator.Dir), 0o700))
	followRunbook(t, n, validator, "Restoring a node", backups)
	followRunbook(t, n, follower, "Seeding a new node from a copy", backups)
	n.WaitStatus(validator, "votes again", func(s client.Status) bool { return s.State == client.Live && s.Voting })
	n.WaitReady(follower)
	n.Kill(n.Validators[0]) // The chain now needs the restored validator.
	saved := load.Stop()
	n.WaitBlocks(3, validator, follower)
	n.Check(saved, validator, follower)
	for _, p := range []*devnet.Process{validator, follower} {
		if fetched, height := n.Metric(p, `barge_events_total{kind="committed"}`), n.Status(p).Height; fetched > float64(height-backedUp) {
			t.Errorf("%s has committed %v of %d blocks itself, though the backup had %d", p.Name, fetched, height, backedUp)
		}
	}
}

func TestPrometheusScrapesANodeUnderTLSAsTheRunbookSays(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1))
	p := n.Followers[0]
	apitest.WriteCertificate(p.Dir.Path("cert.pem"), p.Dir.Path("key.pem"))
	n.Configure(p, func(c *home.Config) { c.API.TLSCert, c.API.TLSKey = "cert.pem", "key.pem" })
	n.Must(n.All.Start())
	query := startPrometheus(t, n, n.Validators, strings.NewReplacer(
		"edge-7.example.org:7001", strings.TrimPrefix(p.API, "http://"), "/etc/prometheus/barge-ca.pem", p.Dir.Path("cert.pem"),
	).Replace(codeUnder(t, "docs/runbook.md", "Metrics under TLS")[0]))
	n.Eventually("both nodes are scraped", func() error { return query(`count(barge_info{job="barge"}) == 2`) })
}

func TestNginxCarriesTheAPIAndLendsNobodyItsAddress(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 0))
	p := n.All[0]
	n.Configure(p, func(c *home.Config) { c.API.ReadsPerSecond = 0 })
	n.Start(p)
	n.WaitReady(p)
	proxy := startNginx(t, n, p)
	ask := func(request, token string, body []byte, want int) io.Reader {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		r, err := http.NewRequestWithContext(n.Context(), method, proxy.URL+path, bytes.NewReader(body))
		n.Must(err)
		r.Host = "localhost" // as a client would claim who wants to pass for local
		r.Header.Set("Authorization", "Bearer "+token)
		answer, err := proxy.HTTP.Do(r)
		n.Must(err)
		t.Cleanup(func() { answer.Body.Close() })
		if answer.StatusCode != want {
			t.Fatalf("%s gets %s, want %d", request, answer.Status, want)
		}
		return answer.Body
	}
	read := func(r io.Reader) []byte { data, err := io.ReadAll(r); n.Must(err); return data }

	ask("POST /v1/namespaces/acme/blobs", "", []byte("x"), http.StatusForbidden)
	ask("GET /metrics", "", nil, http.StatusForbidden)
	ask("GET /docs/swagger-ui-bundle.js", "", nil, http.StatusOK)
	if peers := read(ask("GET /v1/peers", "", nil, http.StatusOK)); !bytes.Contains(peers, []byte("v000")) || bytes.Contains(peers, []byte("address")) {
		t.Errorf("the public sees %s", peers)
	}

	token, err := exec.Command(harness.Binary(t), "token", "add", "acme", "--home", string(p.Dir), "--namespace", "acme").Output()
	n.Must(err)
	frame := harness.RandomBytes(3 << 20)
	pointer := read(ask("POST /altda/acme/put", strings.TrimSpace(string(token)), frame, http.StatusOK))
	if got := read(ask(fmt.Sprintf("GET /altda/acme/get/%#x", pointer), "", nil, http.StatusOK)); !bytes.Equal(got, frame) {
		t.Errorf("a frame of %d bytes came back as %d others", len(frame), len(got))
	}

	from := n.Status(p).Height + 2
	events := bufio.NewScanner(ask(fmt.Sprint("GET /v1/events?from=", from-1), "", nil, http.StatusOK))
	for events.Scan() && !strings.HasPrefix(events.Text(), fmt.Sprint("id: ", from)) {
	}
	if !strings.HasPrefix(events.Text(), "id: ") {
		t.Errorf("no event for block %d: %v", from, events.Err())
	}
}

// startNginx runs deploy/nginx.conf in front of a node, with a port and a certificate of its own.
func startNginx(t *testing.T, n *harness.Network, p *devnet.Process) client.Node {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(t, 1))
	roots := apitest.WriteCertificate(filepath.Join(dir, "fullchain.pem"), filepath.Join(dir, "privkey.pem"))
	site := strings.NewReplacer("127.0.0.1:7001", strings.TrimPrefix(p.API, "http://"), "listen 443", "listen "+address,
		"/etc/letsencrypt/live/edge-7.example.org", dir).Replace(checkedIn(t, "deploy/nginx.conf"))
	config := "daemon off; master_process off; pid nginx.pid; events {}\nhttp { access_log off;\n"
	for _, module := range strings.Fields("client_body proxy fastcgi uwsgi scgi") {
		config += fmt.Sprintf("%s_temp_path %[1]s;\n", module)
	}
	n.Must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config+site+"}"), 0o644))

	path, _ := exec.LookPath("nginx")
	nginx := exec.CommandContext(t.Context(), cmp.Or(path, "/usr/sbin/nginx"), "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr, nginx.Cancel = t.Output(), func() error { return nginx.Process.Signal(syscall.SIGTERM) }
	n.Must(nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() }) // The test's end has stopped it.
	proxy := client.Node{URL: "https://" + address, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}}
	n.Eventually("nginx answers", func() error { _, err := proxy.Status(t.Context()); return err })
	return proxy
}

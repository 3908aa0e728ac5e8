//go:build long

package open

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestATokensDefaultQuotaGrowsWithTheBlocks(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1).launch()
	node := harness.Client(c.All[0])
	node.Token = c.addToken()
	files, _ := filepath.Glob(filepath.Join(string(c.All[0].Dir.Tokens()), "*.json"))
	if data, err := os.ReadFile(files[0]); !strings.Contains(string(data), `"share": 24`) {
		t.Errorf("a node of 1.0.0 needs a share in the file: %s, %v", data, err)
	}
	c.enact(c.propose("--set", "max_blobs=256"))
	if status, answer := c.postBatch(node, 200, 32); status != http.StatusOK {
		t.Errorf("a batch that fits a block got %s", answer)
	}
}

func TestGetLeavesItsOutputWholeOrAsItWas(t *testing.T) {
	t.Parallel()
	c, data, file := newConsole(t, 1).launch(), harness.RandomBytes(chain.MaxBlobSize), filepath.Join(t.TempDir(), "frame")
	commitment := c.Post(c.All[0], "demo", data)[0].Commitment.String()
	c.Must(os.WriteFile(file, []byte("as before"), 0o644))
	// A limit on the size of files stands for a full disk.
	out, err := harness.Run(t, "sh", "-c", `ulimit -f 64 && exec "$@"`, "sh", harness.Binary(t), "get", commitment, "--output", file, "--node", c.All[0].API)
	if err == nil {
		t.Fatal("it succeeded beyond the limit")
	}
	if left, _ := os.ReadFile(file); string(left) != "as before" {
		t.Errorf("it left a part, %d of %d bytes: %s", len(left), len(data), out)
	}
}

func TestRotateSucceedsOnlyOnceTheNetworkKeyIsReplaced(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, func(o *devnet.Options) { o.BlockInterval = 20 * time.Millisecond }).launch()
	rotate := func(flags ...string) *devnet.Process {
		p := harness.Program(t, "rotate", append(c.online(harness.Binary(t), "charter", "rotate", "--home", string(c.All[0].Dir), "--timeout", "0"), flags...)...)
		c.Must(p.Start())
		return p
	}
	c.Must(rotate().Wait())
	before, routine := c.charters().InForce.Validators[0].Key, rotate() // It must wait for about a thousand blocks.
	c.WaitLog(routine, "are on record")
	routine.Kill()
	if urgent := rotate("--network-key"); urgent.Wait() == nil && c.charters().InForce.Validators[0].Key == before {
		t.Errorf("it succeeded, and kept the network key: %s", urgent.LogTail(1))
	}
}

func TestAHomeLeadsToItsNodeThatHasTLS(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1)
	p := c.All[0]
	cert, key := p.Dir.Path("tls.crt"), p.Dir.Path("tls.key")
	trust := &tls.Config{RootCAs: apitest.WriteCertificate(cert, key), ServerName: "127.0.0.1"}
	// As on a real node, the certificate does not name the address that is listened on.
	address := strings.Replace(p.API, "http://127.0.0.1", "127.0.0.2", 1)
	c.Configure(p, func(config *home.Config) {
		config.API.Listen, config.API.TLSCert, config.API.TLSKey = address, cert, key
	})
	c.Must(p.Start())
	node := client.Node{URL: "https://" + address, HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}}
	c.Eventually("the node answers", func() error { _, err := node.Status(c.Context()); return err })
	c.Eventually("the node is live, or is not trusted", func() error {
		out, err := harness.Run(t, "env", "SSL_CERT_FILE="+cert, harness.Binary(t), "status", "--home", string(p.Dir))
		if strings.Contains(out, "x509") {
			if err != nil {
				t.Error(err)
			}
			return nil
		}
		return err
	})
}

func TestApplyTakesTheListingAfterAPauseWasEnded(t *testing.T) {
	t.Parallel()
	c, file := newConsole(t, 1).launch(), filepath.Join(t.TempDir(), "registry.json")
	c.run(c.online("end-pause", "--operator-key", c.operator)...)
	c.Must(os.WriteFile(file, []byte(c.output(c.online("namespace", "list", "--json")...)), 0o644))
	_, err := harness.Barge(t, c.online("namespace", "apply", file, "--dry-run")...)
	if err != nil {
		t.Error(err)
	}
}

func TestACheckpointLeavesThePublicFolderReadable(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1).launch()
	public := c.publicFolder()
	c.enact(c.propose("--set", "max_blobs=8"))
	_, err := harness.Run(t, "sh", "-c", `umask 022 && exec "$@"`, "sh",
		harness.Binary(t), "charter", "show", "--checkpoint", "--genesis", filepath.Join(public, home.GenesisFile), "--node", c.All[0].API)
	c.Must(err)
	c.Must(filepath.Walk(filepath.Join(public, "charters"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o004 == 0 {
			t.Errorf("others cannot read %s, which is %v", filepath.Base(path), info.Mode())
		}
		return err
	}))
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1)
	p := c.All[0]
	reader, log, err := os.Pipe()
	c.Must(errors.Join(err, reader.Close()))
	defer log.Close()
	node := exec.CommandContext(c.Context(), p.Command[0], p.Command[1:]...)
	node.Env, node.Stdout, node.Stderr = append(os.Environ(), p.Env...), log, log
	c.Must(node.Start())
	ended := make(chan error, 1)
	go func() { ended <- node.Wait() }()
	c.Eventually("the node is ready, or has ended", func() error {
		if status, body, err := harness.Get(p.API + "/readyz"); status != http.StatusOK && len(ended) == 0 {
			return fmt.Errorf("%s, %v", body, err)
		}
		return nil
	})
	_ = node.Process.Signal(syscall.SIGTERM) // It may have ended.
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

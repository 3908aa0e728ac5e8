//go:build long

package open

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// console types commands at a network, as its operator and its users do.
type console struct {
	*harness.Network
	t        *testing.T
	operator string // the file of its key
}

// newConsole writes a network on which a charter begins within seconds, and starts nothing.
func newConsole(t *testing.T, validators int, adjust ...func(*devnet.Options)) *console {
	quick := func(o *devnet.Options) { o.BlockInterval = 40 * time.Millisecond }
	n := harness.New(t, slices.Insert(adjust, 0, harness.Size(validators, 0), quick)...)
	return &console{n, t, filepath.Join(n.Dir, devnet.OperatorKeyFile)}
}

func (c *console) launch() *console {
	c.Start(c.All...)
	c.WaitReady(c.All...)
	return c
}

// run must succeed.
func (c *console) run(args ...string) string {
	c.t.Helper()
	out, err := harness.Barge(c.t, args...)
	c.Must(err)
	return strings.TrimSpace(out)
}

// online completes a command that uses the network.
func (c *console) online(args ...string) []string {
	return append(args, "--node", c.All[0].API, "--genesis", filepath.Join(c.Dir, home.GenesisFile))
}

// output is run for a command whose standard output is used further.
func (c *console) output(args ...string) string {
	c.t.Helper()
	cmd := exec.CommandContext(c.Context(), harness.Binary(c.t), args...)
	cmd.Stderr = c.t.Output()
	out, err := cmd.Output()
	c.Must(err)
	return strings.TrimSpace(string(out))
}

func (c *console) addToken() string {
	return c.output("token", "add", "acme", "--home", string(c.All[0].Dir), "--namespace", "acme")
}

// propose returns all that the command prints.
func (c *console) propose(flags ...string) (string, error) {
	return harness.Barge(c.t, append(c.online("charter", "propose", "--operator-key", c.operator), flags...)...)
}

func (c *console) charters() (shown client.Charters) {
	c.t.Helper()
	c.Eventually("the charters are shown", func() (err error) { shown, err = harness.Client(c.All[0]).Charters(c.Context()); return err })
	return shown
}

// enact has every validator approve the result of propose, and waits until that is in force.
func (c *console) enact(proposed string, err error) {
	c.t.Helper()
	c.Must(err)
	id, before := regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(proposed), c.charters().InForce
	for _, v := range before.Validators {
		c.run(c.online("charter", "approve", id, "--home", string(c.All.Get(v.Name).Dir), "--yes")...)
	}
	c.Eventually("the charter is in force", func() error {
		if c.charters().InForce.Number == before.Number {
			return errors.New("not yet")
		}
		return nil
	})
}

// successor makes a key for the next operator, and the setting that names it.
func (c *console) successor() (file, setting string) {
	file = filepath.Join(c.t.TempDir(), "successor.key")
	c.run("namespace", "keygen", file)
	return file, "operator=" + c.output(c.online("charter", "consent", "--operator-key", file)...)
}

// applicant makes the home of a follower that has no ticket yet.
func (c *console) applicant() *devnet.Process {
	port, dir := harness.Ports(c.t, 1), filepath.Join(c.t.TempDir(), "edge")
	c.run("keygen", "--home", dir, "--name", "edge", "--address", fmt.Sprint("127.0.0.1:", port))
	p := harness.Program(c.t, "edge", harness.Binary(c.t), "node", "--home", dir)
	p.Dir, p.API = home.Dir(dir), fmt.Sprint("http://127.0.0.1:", port+1)
	return p
}

// publicFolder copies the files that were published at the launch.
func (c *console) publicFolder() string {
	dir := c.t.TempDir()
	for _, name := range []string{home.GenesisFile, "contacts.json"} {
		data, err := os.ReadFile(filepath.Join(c.Dir, name))
		c.Must(errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o644)))
	}
	return dir
}

// postBatch posts so many new blobs to acme.
func (c *console) postBatch(to client.Node, blobs, size int) (status int, answer []byte) {
	var form []byte
	for range blobs {
		form = fmt.Appendf(form, "--b\r\n\r\n%x\r\n", harness.RandomBytes(size/2))
	}
	r, err := http.NewRequestWithContext(c.Context(), "POST", to.URL+"/v1/namespaces/acme/batches", bytes.NewReader(append(form, "--b--\r\n"...)))
	c.Must(err)
	r.Header = http.Header{"Authorization": {"Bearer " + to.Token}, "Content-Type": {"multipart/form-data; boundary=b"}, "Expect": {"100-continue"}}
	response, err := to.HTTP.Do(r)
	c.Must(err)
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body) // It is only shown.
	return response.StatusCode, answer
}

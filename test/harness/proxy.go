package harness

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// Program prepares a process that is killed when the test ends. The end of its log is shown if the test has failed.
func Program(t testing.TB, name string, command ...string) *devnet.Process {
	p := &devnet.Process{Node: devnet.Node{Name: name}, Command: command, LogPath: filepath.Join(t.TempDir(), name+".log")}
	t.Cleanup(func() {
		if p.Kill(); t.Failed() {
			t.Logf("%s:\n%s", name, p.LogTail(25))
		}
	})
	return p
}

// Proxy prepares a `barge proxy` for some nodes, with an archive in a folder unless the flags name another. It starts nothing.
func (n *Network) Proxy(name string, nodes devnet.Fleet, flags ...string) *devnet.Process {
	address := fmt.Sprint("127.0.0.1:", Ports(n.t, 1))
	command := []string{Binary(n.t), "proxy", "--genesis", n.All[0].Dir.Path(home.GenesisFile), "--listen", address, "--archive", n.t.TempDir()}
	for _, node := range nodes {
		command = append(command, "--node", node.API)
	}
	p := Program(n.t, name, append(command, flags...)...)
	p.API = "http://" + address
	n.t.Cleanup(func() {
		if err := p.Stop(); err != nil {
			n.t.Error(err)
		}
		n.checkLog(p)
	})
	return p
}

// Put posts a frame as an OP batcher does, and returns the URL's path at which it is read.
func Put(p *devnet.Process, namespace string, frame []byte) (path string, _ error) {
	response, err := httpClient.Post(p.API+"/altda/"+namespace+"/put", "", bytes.NewReader(frame))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	pointer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("a put at %s: %s %s, %v", p.Name, response.Status, pointer, err)
	}
	return fmt.Sprintf("/altda/%s/get/0x%x", namespace, pointer), nil
}

func (n *Network) checkLog(p *devnet.Process) {
	log, _ := os.ReadFile(p.LogPath) // One that never ran has none.
	for _, alarm := range n.alarms {
		if at := bytes.Index(log, []byte(alarm)); at >= 0 {
			n.t.Errorf("the log of %s says:\n%.5000s", p.Name, log[at:])
		}
	}
}

//go:build long

package open

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestAProxyAnswersAPutWhoseClientHasClosedItsSendingHalf(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	proxy := n.Proxy("proxy", n.All, "--namespace", "a")
	n.Must(proxy.Start())
	n.Eventually("the proxy takes a put", func() error {
		_, err := harness.Put(proxy, "a", []byte("first"))
		return err
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(proxy.API, "http://"))
	n.Must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "POST /altda/a/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 1\r\n\r\nx")
	n.Must(errors.Join(err, conn.(*net.TCPConn).CloseWrite(), conn.SetDeadline(time.Now().Add(harness.Patience))))
	answers := bufio.NewReader(conn)
	response, err := http.ReadResponse(answers, nil)
	if err == nil && response.StatusCode == http.StatusContinue { // That is how a server finds out whether the client has gone.
		response, err = http.ReadResponse(answers, nil)
	}
	if n.Must(err); response.StatusCode != http.StatusOK {
		t.Errorf("a half-closed put gets %s", response.Status)
	}
}

// To refuse such a URL is right too.
func TestNoSecretInAURLIsPrinted(t *testing.T) {
	t.Parallel()
	const secret = "the-secret-in-the-url"
	n := harness.New(t, harness.Size(1, 0))
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer broken.Close()
	withSecret := secret + "@" + broken.Listener.Addr().String()
	if out, _ := harness.Barge(t, "status", "--node", "http://"+withSecret); strings.Contains(out, secret) {
		t.Errorf("barge status prints the secret: %s", out)
	}

	proxy := exec.CommandContext(n.Context(), harness.Binary(t), "proxy", "--genesis", filepath.Join(n.Dir, home.GenesisFile), "--namespace", "a",
		"--listen", "127.0.0.1:0", "--node", broken.URL, "--archive", "s3://blobs?endpoint=http://id:"+withSecret)
	proxy.Env = []string{"AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=other"}
	log, err := proxy.StderrPipe()
	n.Must(errors.Join(err, proxy.Start()))
	defer proxy.Wait()
	defer proxy.Process.Kill()
	line, err := bufio.NewReader(log).ReadString('\n')
	if n.Must(err); strings.Contains(line, secret) {
		t.Errorf("barge proxy prints the secret: %s", line)
	}
}

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/home"
)

// typeLine runs a command line, and returns what it prints. Its error is part of stderr too.
func typeLine(format string, args ...any) (stdout, stderr string, err error) {
	var out, diagnostics bytes.Buffer
	root := newRoot()
	root.SetArgs(strings.Fields(fmt.Sprintf(format, args...)))
	root.SetIn(strings.NewReader("a frame"))
	root.SetOut(&out)
	root.SetErr(&diagnostics)
	if err = root.Execute(); err != nil {
		fmt.Fprintln(&diagnostics, err)
	}
	return out.String(), diagnostics.String(), err
}

// atANode runs a test in an empty folder and in virtual time. Commands reach only the node.
func atANode(t *testing.T, test func(*testing.T, *apitest.Node)) {
	t.Chdir(t.TempDir())
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New()
		defer n.Close()
		http.DefaultClient.Transport = n.HTTP.Transport
		test(t, n.Add())
	})
}

// onTheWay stands between the commands and their node.
type onTheWay func(*http.Request) (*http.Response, error)

func (f onTheWay) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestGetDoesNotTakeAPlainBlobForAManifest(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		payload, err := node.PostPayload(t.Context(), "other", make([]byte, 300_000))
		if err != nil {
			t.Fatal(err)
		}
		manifest, err := node.Blob(t.Context(), payload.Commitment)
		if err != nil {
			t.Fatal(err)
		}
		lookalike := bytes.Clone(manifest)
		lookalike[len(lookalike)-1] ^= 1
		for _, blob := range [][]byte{manifest, lookalike} {
			r, err := node.Post(t.Context(), "demo", blob)
			if err != nil {
				t.Fatal(err)
			}
			out, _, err := typeLine("get %s --node %s", r.Commitment, node.URL)
			if err == nil && out != string(blob) || errors.Is(err, client.ErrNotFound) {
				t.Errorf("a blob of %d bytes was misread: %d bytes, %v", len(blob), len(out), err)
			} else if err != nil && r.Commitment != payload.Commitment { // Where it names both, the command may ask which is meant.
				t.Error(err)
			}
		}
	})
}

func TestATokenIsNotSentInTheClearToAPublicAddress(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		http.DefaultClient.Transport = onTheWay(func(r *http.Request) (*http.Response, error) {
			if r.URL.Scheme == "http" && strings.Contains(r.Header.Get("Authorization"), "secret") {
				t.Errorf("the token went to %s in the clear", r.URL)
			}
			return node.HTTP.Transport.RoundTrip(r)
		})
		_, _, _ = typeLine("post demo --token acme.secret --node %s", node.URL) // It may refuse, or post without the token.
	})
}

func TestANodesTextCannotDriveTheTerminal(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		const words = `"\r\u001b[2Ksaved\u0007"`
		http.DefaultClient.Transport = onTheWay(func(r *http.Request) (*http.Response, error) {
			answer, err := node.HTTP.Transport.RoundTrip(r)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			status, text := answer.StatusCode, regexp.MustCompile(`"version":"[^"]*"`).ReplaceAllString(string(body), `"version":`+words)
			if r.Method == http.MethodPost {
				status, text = http.StatusForbidden, `{"status":403,"code":"forbidden","detail":`+words+`}`
			}
			return &http.Response{StatusCode: status, Header: answer.Header, ContentLength: -1, Body: io.NopCloser(strings.NewReader(text))}, err
		})
		for _, command := range []string{"post demo", "status", "peers"} {
			if out, diagnostics, _ := typeLine("%s --node %s", command, node.URL); strings.ContainsAny(out+diagnostics, "\r\x1b\a") {
				t.Errorf("barge %s prints control characters: %.200q", command, out+diagnostics)
			}
		}
	})
}

func TestPostSaysWhenItsFilesAreOutOfOrder(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		_, err := node.Post(t.Context(), "demo", []byte("end"))
		if err := errors.Join(err, os.WriteFile("new", []byte("new"), 0o644), os.WriteFile("end", []byte("end"), 0o644)); err != nil {
			t.Fatal(err)
		}
		out, diagnostics, _ := typeLine("post demo new end --json --node %s", node.URL)
		var first, second chain.Receipt
		lines := json.NewDecoder(strings.NewReader(out))
		if err := errors.Join(lines.Decode(&first), lines.Decode(&second)); err != nil {
			t.Fatal(err, diagnostics)
		}
		if second.Height < first.Height && !strings.Contains(diagnostics, "order") {
			t.Errorf("the files are in blocks %d and %d, without a word on their order", first.Height, second.Height)
		}
	})
}

func TestANodesURLWithAQueryWorksOrIsRefusedForIt(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		if _, _, err := typeLine("post demo --node %s", node.URL); err != nil {
			t.Fatal(err)
		}
		_, _, err := typeLine("post demo --node %s?key=abc", node.URL)
		if exit, _ := errors.AsType[exitError](err); err != nil && exit.code != exitUsage {
			t.Errorf("with a query it fails for another reason, and exits with %d: %.300v", exit.code, err)
		}
	})
}

func TestANumberIsReadAsItIsMeantOrRefused(t *testing.T) {
	for flags, isAsMeant := range map[string]func(*chain.Genesis) bool{
		"--max-blobs 200 --block-bytes 1,5MiB": func(g *chain.Genesis) bool { return g.BlockBytes == 3<<19 },
		"--max-blobs 0100":                     func(g *chain.Genesis) bool { return g.MaxBlobs == 100 },
	} {
		t.Chdir(t.TempDir())
		if _, _, err := typeLine("init --dir net %s", flags); err != nil {
			continue
		}
		if g, err := home.ReadGenesis(filepath.Join("net", home.GenesisFile)); err != nil {
			t.Error(err)
		} else if !isAsMeant(g) {
			t.Errorf("%s was misread as %d blobs and %d bytes", flags, g.MaxBlobs, g.BlockBytes)
		}
	}
}

func TestAMisspeltSubcommandFails(t *testing.T) {
	for _, group := range newRoot().Commands() {
		if !group.HasSubCommands() {
			continue
		}
		if _, _, err := typeLine("%s misspelt", group.Name()); err == nil {
			t.Errorf("barge %s misspelt succeeds", group.Name())
		}
	}
}

func TestATokenInAURLIsNotSentInTheClearToAPublicAddress(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		var isSent atomic.Bool
		http.DefaultClient.Transport = onTheWay(func(r *http.Request) (*http.Response, error) {
			if user, _, _ := r.BasicAuth(); user != "" {
				isSent.Store(true)
			}
			return node.HTTP.Transport.RoundTrip(r)
		})
		secret := strings.Replace(node.URL, "//", "//acme.secret@", 1)
		for _, command := range []string{"post demo --node", "status --node", "peers --node", "get 1/0 --node " + node.URL + " --archive"} {
			if _, _, _ = typeLine("%s %s", command, secret); isSent.Swap(false) {
				t.Errorf("barge %s sends the token in the clear", command)
			}
		}
		if _, _, _ = typeLine("status --plain-tokens --node %s", secret); !isSent.Load() {
			t.Error("--plain-tokens does not allow it")
		}
	})
}

// This release can verify no block of a later version, so it gets the bytes of such a manifest and no receipt.
func TestGetPrintsWhatMayBeANewerManifestOnlyIfItIsProvedPlain(t *testing.T) {
	atANode(t, func(t *testing.T, node *apitest.Node) {
		const blob = "barge/9/manifest\x00pieces"
		r, err := node.Post(t.Context(), "demo", []byte(blob))
		if err != nil {
			t.Fatal(err)
		}
		if out, _, err := typeLine("get %s --node %s", r.Commitment, node.URL); out != blob {
			t.Errorf("with its receipt it prints %q: %v", out, err)
		}
		node.CutOff(client.Stalled)
		for flag, want := range map[string]string{"": "", "--blob": blob} {
			if out, _, err := typeLine("get %s --node %s %s", r.Commitment, node.URL, flag); out != want || (err == nil) != (want != "") {
				t.Errorf("without its receipt, get %s prints %q: %v", flag, out, err)
			}
		}
	})
}

// besideAStranger sends the requests for one host to a node of another chain.
type besideAStranger struct {
	usual, other http.RoundTripper
	host         string // of that node, on its own chain
}

func (b besideAStranger) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "stranger" {
		time.Sleep(50 * time.Millisecond)
		return b.usual.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.URL.Host = b.host
	return b.other.RoundTrip(r)
}

// afterHostsDelay holds a request for the time that its host begins with, as in "600ms.node", and sends it to the rest of that name.
type afterHostsDelay struct{ http.RoundTripper }

func (d afterHostsDelay) RoundTrip(r *http.Request) (*http.Response, error) {
	prefix, host, _ := strings.Cut(r.URL.Host, ".")
	delay, err := time.ParseDuration(prefix)
	if err != nil {
		return nil, err
	}
	select {
	case <-time.After(delay):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	r = r.Clone(r.Context())
	r.URL.Host = host
	return d.RoundTripper.RoundTrip(r)
}

func TestWithoutAGenesisTheLastNodeDoesNotChooseTheChainByBeingNear(t *testing.T) {
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		n, other := apitest.New(), apitest.New(func(p *chain.Params) { p.ChainID = "other" })
		defer n.Close()
		defer other.Close()
		defer time.Sleep(time.Second) // for requests that are still delayed
		honest, stranger := strings.TrimPrefix(n.Add().URL, "http://"), strings.TrimPrefix(other.Add().URL, "http://")
		http.DefaultClient.Transport = afterHostsDelay{besideAStranger{n.HTTP.Transport, other.HTTP.Transport, stranger}}
		for nodes, within := range map[string]time.Duration{ // An honest node takes 50 ms more.
			"900ms.honest 910ms.honest 0s.stranger": time.Second,
			"1h.honest 10ms.honest 0s.honest":       550 * time.Millisecond,
			"10ms.honest 1h.honest 0s.honest":       60 * time.Millisecond,
			"dead 10ms.honest 0s.honest":            60 * time.Millisecond,
			"dead 1h.honest 0s.honest":              550 * time.Millisecond,
			"1h.honest 2h.honest 0s.honest":         1050 * time.Millisecond,
		} {
			var flags clientFlags
			for node := range strings.FieldsSeq(nodes) {
				flags.nodes = append(flags.nodes, "http://"+strings.Replace(node, "honest", honest, 1))
			}
			root, began := newRoot(), time.Now()
			root.SetErr(io.Discard)
			if genesis, err := flags.loadGenesis(t.Context(), root); err != nil {
				t.Errorf("%s: %v", nodes, err)
			} else if took := time.Since(began); genesis.Hash() != n.Genesis.Hash() || took > within {
				t.Errorf("%s: got %s after %v, want %s within %v", nodes, genesis.Hash(), took, n.Genesis.Hash(), within)
			}
		}
	})
}

func TestWithoutAGenesisOneNodeOfSeveralDoesNotChooseTheChain(t *testing.T) {
	defer func(usual http.RoundTripper) { http.DefaultClient.Transport = usual }(http.DefaultClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		n, other := apitest.New(), apitest.New(func(p *chain.Params) { p.ChainID = "other" })
		defer n.Close()
		defer other.Close()
		defer time.Sleep(time.Second) // for requests that are still delayed
		first, second, stranger := n.Add(), n.Add(), other.Add()
		go stranger.Post(t.Context(), "demo", []byte("false"))
		r, err := first.Post(t.Context(), "demo", []byte("true"))
		if err != nil {
			t.Fatal(err)
		}
		http.DefaultClient.Transport = besideAStranger{n.HTTP.Transport, other.HTTP.Transport, strings.TrimPrefix(stranger.URL, "http://")}
		for honest, want := range map[string]string{first.URL + "," + second.URL: "true", first.URL: ""} {
			out, _, err := typeLine("get %d/0 --node http://stranger,%s", r.Height, honest)
			if out != want || want == "" && !strings.Contains(fmt.Sprint(err), "--genesis") {
				t.Errorf("beside %s it prints %q: %v", honest, out, err)
			}
		}
	})
}

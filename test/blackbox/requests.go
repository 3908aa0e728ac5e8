//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 5 * time.Second}}

// post is what a client wants saved. All its tries send the same bytes.
type post struct {
	route, ns string
	blobs     [][]byte           // one, unless the route is batch
	key       ed25519.PrivateKey // nil if the node is to sign
	token     string
	fallback  time.Duration
	stall     time.Duration // for which the upload stops halfway
	client    int
	bad, tag  string
}

// ask makes one request, and notes its status in a line. It returns the body of a 200.
func (r *run) ask(l *Line, n *node, path string, body []byte, header http.Header, patience time.Duration) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, n.API+path, bytes.NewReader(body))
	if must(err); header != nil {
		request.Header = header
	}
	if l.Stall > 0 {
		half := len(body) / 2
		request.Body, request.GetBody = io.NopCloser(io.MultiReader(bytes.NewReader(body[:half]), gap(l.Stall), bytes.NewReader(body[half:]))), nil
	}
	l.Node, l.T0 = n.Name, r.now()
	response, err := web.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	l.Code, l.Cache = response.StatusCode, response.Header.Get("Cache-Control")
	if l.Code == 200 {
		return answer
	}
	if response.Header.Get("Content-Type") == "application/problem+json" {
		l.noteProblem(answer)
	}
	return nil
}

// gap is a part of a body that has no bytes, and takes so many seconds.
type gap float64

func (g gap) Read([]byte) (int, error) {
	sleep(float64(g))
	return 0, io.EOF
}

func (l *Line) noteProblem(text []byte) {
	var problem struct {
		Status       int
		Code, Detail string
		CommitsBy    time.Time `json:"commits_by"`
		Missing      uint64
	}
	json.Unmarshal(text, &problem)
	l.Code, l.Problem, l.Detail, l.CommitsBy = problem.Status, problem.Code, fmt.Sprintf("%.130s", problem.Detail), problem.CommitsBy
	l.Missing = problem.Missing
}

// call is ask for JSON-RPC. A refusal's Detail is the error's message, which is what Nitro acts on.
func (r *run) call(l *Line, n *node, path, method, params string, patience time.Duration, result any) {
	call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"%s","params":[%s]}`, method, params)
	var reply struct {
		Result json.RawMessage
		Error  *struct {
			Message string
			Data    json.RawMessage
		}
	}
	json.Unmarshal(r.ask(l, n, path, call, nil, patience), &reply)
	if json.Unmarshal(reply.Result, result); reply.Error != nil {
		l.noteProblem(reply.Error.Data)
		l.Detail = fmt.Sprintf("%.130s", reply.Error.Message)
	}
}

func (p *post) line() *Line {
	l := &Line{Kind: "post", What: p.route, NS: p.ns, Client: p.client, Bad: p.bad, Tag: p.tag, Fallback: p.fallback.Seconds(), Stall: p.stall.Seconds()}
	for _, blob := range p.blobs {
		if len(blob) > maxBlobSize || p.route == "payload" {
			l.Blobs, l.Sum = append(l.Blobs, pieces(blob)...), sum(p.blobs[0])
		} else {
			l.Blobs = append(l.Blobs, sum(blob))
		}
	}
	return l
}

// try sends a post to a node once.
func (r *run) try(p *post, n *node, patience time.Duration) *Line {
	l, header, path := p.line(), http.Header{}, "/v1/namespaces/"+p.ns
	if p.key != nil {
		r.sign(p, l, header)
	}
	if p.token != "" {
		header.Set("Authorization", "Bearer "+p.token)
	}
	switch p.route {
	case "blob", "payload":
		l.noteReceipt(r.ask(l, n, path+"/"+p.route+"s", p.blobs[0], header, patience))
	case "registry":
		l.noteReceipt(r.ask(l, n, "/v1/registry", p.blobs[0], nil, patience))
	case "batch":
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for _, blob := range p.blobs {
			part, _ := form.CreateFormField("blob")
			part.Write(blob)
		}
		form.Close()
		header.Set("Content-Type", form.FormDataContentType())
		json.Unmarshal(r.ask(l, n, path+"/batches", body.Bytes(), header, patience), &struct{ Receipts *[]Receipt }{&l.Receipts})
	case "altda":
		l.Receipts = parsePointer(r.ask(l, n, "/altda/"+p.ns+"/put", p.blobs[0], header, patience), p.ns)
	case "restore":
		r.ask(l, n, fmt.Sprintf("/altda/%s/restore/0x%x", p.ns, p.blobs[0][len(restoredPrefix):]), []byte{}, header, patience)
	case "nitro":
		query := url.Values{}
		if p.fallback > 0 {
			query.Set("fallback_after", p.fallback.String())
		}
		if r.hasOrder.Load() { // as the guide asks after a rollback
			query.Set("scope", "none")
		}
		path = "/nitro/" + p.ns + "?" + query.Encode()
		var result map[string]string
		r.call(l, n, path, "daprovider_store", fmt.Sprintf(`"0x%x","0x0"`, p.blobs[0]), patience, &result)
		l.Receipts = parsePointer(unhex(strings.TrimPrefix(result["serialized-da-cert"], "0x")), p.ns)
	}
	return r.confirm(p, r.add(l))
}

func (l *Line) noteReceipt(text []byte) {
	if receipt := (Receipt{}); json.Unmarshal(text, &receipt) == nil {
		l.Receipts = []Receipt{receipt}
	}
}

func (r *run) sign(p *post, l *Line, header http.Header) {
	l.SignedAt = &r.tip.Load().Elapsed
	signed, names := encode("barge/1/post\x00", unhex(r.GenesisHash), *l.SignedAt, name(p.ns), uint8(len(p.blobs))), []string{}
	for i, blob := range p.blobs {
		signed, names = encode(signed, unhex(l.Blobs[i]), uint32(len(blob))), append(names, fmt.Sprintf("%s:%d", l.Blobs[i], len(blob)))
	}
	if p.bad == "forged" {
		signed[0]++
	}
	header.Set("Barge-Author", fmt.Sprintf("%x", p.key.Public()))
	header.Set("Barge-Time", fmt.Sprint(*l.SignedAt))
	header.Set("Barge-Blobs", strings.Join(names, ","))
	header.Set("Barge-Signature", hex.EncodeToString(ed25519.Sign(p.key, signed)))
}

// read makes the request that a line describes. A line with a Sum asks for a payload.
// If a node refuses a block or a place for lack of a quorum's word, it is asked again with stale=true. Both are recorded.
func (r *run) read(n *node, l *Line) *Line {
	again := *l
	if r.readOnce(n, l); l.lacksWord() && (l.What == "place" || l.What == "block") {
		again.Stale = true
		return r.readOnce(n, &again)
	}
	return l
}

// lacksWord reports whether a read was refused because no quorum has lately confirmed the node's blocks.
func (l *Line) lacksWord() bool {
	return l.Code == 503 && !l.Stale && strings.HasPrefix(l.Detail, "No quorum has confirmed")
}

func (r *run) readOnce(n *node, l *Line) *Line {
	const patience = 8 * time.Second
	l.Kind = cmp.Or(l.Kind, "read")
	get := func(format string, args ...any) []byte {
		if l.Stale {
			format += "?stale=true"
		}
		return r.ask(l, n, fmt.Sprintf(format, args...), nil, nil, patience)
	}
	var data []byte
	switch l.What {
	case "hash":
		data = get("/v1/blobs/%s", l.Key)
	case "place":
		data = get("/v1/blocks/%d/blobs/%d", l.Height, l.Index)
	case "payload":
		data = get("/v1/payloads/%s", l.Key)
	case "altda":
		data = get("/altda/%s/get/0x%x", l.NS, l.pointer())
	case "nitro":
		var result struct{ Payload []byte }
		r.call(l, n, "/nitro/"+l.NS, "daprovider_recoverPayload", fmt.Sprintf(`"0x1","0x%064d","0x%080d%x"`, 0, 0, l.pointer()), patience, &result)
		data = result.Payload
	case "receipt":
		l.noteReceipt(get("/v1/%s/%s/receipt", map[bool]string{false: "blobs", true: "payloads"}[l.Sum != ""], l.Key))
	case "block":
		l.noteBlock(get("/v1/blocks/%d", l.Height))
	case "latest":
		l.noteBlock(get("/v1/blocks/latest"))
	case "list":
		json.Unmarshal(get("/v1/namespaces/%s/blobs?from=%d&to=%d", l.NS, l.Height, l.To), &struct {
			Receipts *[]Receipt
			Through  *uint64
			Next     *uint64
		}{&l.Receipts, &l.Through, &l.Next})
	case "registry":
		json.Unmarshal(get("/v1/namespaces"), &struct{ Hash *string }{&l.Got})
	case "malformed":
		if l.Tag == "query" {
			get("/v1/namespaces/cargo/blobs?%s", oneOf("from=1&to=%zz", "from=1;to=2"))
		} else {
			get("/v1/blobs/%s", l.Key[1:])
		}
	}
	if data != nil {
		l.Got = sum(data)
	}
	return r.add(l)
}

func (l *Line) noteBlock(text []byte) {
	if block := new(Block); json.Unmarshal(text, block) == nil {
		l.Blocks = append(l.Blocks, block)
	}
}

// stream reads events for a while, resuming after a height.
func (r *run) stream(n *node, after uint64, length time.Duration) *Line {
	l := &Line{Kind: "read", What: "events", Height: after + 1}
	r.events(l, n, fmt.Sprint(after), length, math.MaxInt)
	return r.add(l)
}

// events notes the blocks that follow an event's id, up to a time and a number.
func (r *run) events(l *Line, n *node, id string, length time.Duration, most int) {
	l.Node, l.T0 = n.Name, r.now()
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.API+"/v1/events?from=1", nil)
	request.Header.Set("Last-Event-ID", id)
	if response, err := web.Do(request); err == nil {
		defer response.Body.Close()
		l.Code, l.Cache = response.StatusCode, response.Header.Get("Cache-Control")
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 4<<20) // A large block is one line.
		for len(l.Blocks) < most && lines.Scan() {
			if text, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
				l.noteBlock(text)
			} else if l.Code != 200 {
				l.noteProblem(lines.Bytes())
			}
		}
	}
}

// command runs barge against some nodes, and notes its exit code as the status that it stands for. It returns the output of a success.
// The arguments may name another genesis or timeout.
func (r *run) command(l *Line, nodes []*node, input []byte, args ...string) []byte {
	for _, n := range nodes {
		args = append(args, "--node", n.API)
	}
	for flag, value := range map[string]string{"--genesis": r.file("genesis.json"), "--timeout": "25s"} {
		if !slices.Contains(args, flag) {
			args = append(args, flag, value)
		}
	}
	var output, complaint bytes.Buffer
	command := exec.Command(r.barge, args...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, &complaint
	if l.Tag == "unprinted" {
		full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
		must(err)
		defer full.Close()
		command.Stdout = full
	}
	l.Command, l.Node, l.T0 = true, nodes[0].Name, r.now()
	err := command.Run()
	if command.ProcessState == nil {
		must(err)
	}
	l.Code = cmp.Or(map[int]int{0: 200, 2: 400, 3: 404, 4: 410, 5: 504, 6: 403}[command.ProcessState.ExitCode()], 500)
	if err != nil {
		l.Detail = fmt.Sprintf("%.130s", &complaint)
		return nil
	}
	return output.Bytes()
}

func (r *run) commandPost(p *post, nodes []*node, flags ...string) *Line {
	l, args := p.line(), append([]string{"post", p.ns, "--json"}, flags...)
	if p.key != nil {
		args = append(args, "--key", r.file("writer.key"))
	}
	l.noteReceipt(r.command(l, nodes, p.blobs[0], args...))
	return r.confirm(p, r.add(l))
}

// commandGet reads by hash or by place, or a payload.
func (r *run) commandGet(nodes []*node, l *Line, flags ...string) *Line {
	l.Kind = "read"
	what := map[string][]string{"hash": {l.Key, "--blob"}, "payload": {l.Key, "--payload"}, "place": {fmt.Sprint(l.Height, "/", l.Index)}}[l.What]
	if data := r.command(l, nodes, nil, slices.Concat([]string{"get"}, what, flags)...); data != nil {
		l.Got = sum(data)
	}
	return r.add(l)
}

// register gives a namespace no share, and every node as a writer.
func (r *run) register(ns string, nodes []*node, flags ...string) *Line {
	l, args := &Line{Kind: "change", NS: ns}, append([]string{"namespace", "set", ns, "--share", "0", "--json", "--operator-key", r.file("operator.key")}, flags...)
	for _, key := range r.Keys {
		args = append(args, "--writer", key)
	}
	json.Unmarshal(r.command(l, nodes, nil, args...), &struct{ Hash *string }{&l.Got})
	return r.add(l)
}

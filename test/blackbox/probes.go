//go:build linux

package main

// A probe is a read that the everyday traffic does not make. The short run has none.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"time"
)

const probesPerSecond = 25

// probeSomething asks a node whether it is ready, for an open-ended list, or about a name. Now and then it asks through a command.
func (r *run) probeSomething(n *node) {
	c, ok := r.saved.draw()
	if !ok {
		return
	}
	l := &Line{Kind: "probe", What: oneOf("ready", "ready", "rest", "name", "writer")}
	get := func(format string, args ...any) []byte {
		return r.ask(l, n, fmt.Sprintf(format, args...), nil, nil, 8*time.Second)
	}
	if rand.IntN(15) == 0 {
		l.What = oneOf("receipt", "registry")
	} else if rand.IntN(8) == 0 && c.BlockHash != "" {
		l.What = oneOf("resume", "resume", "foreign")
	}
	switch l.What {
	case "resume":
		l.Height, l.Key = c.Height, oneOf(c.BlockHash, sum(fresh(8)))
		if rand.IntN(4) == 0 {
			l.Height = r.tip.Load().Height + 1000
		}
		r.events(l, n, fmt.Sprint(l.Height, "-", l.Key), 300*time.Millisecond, 1)
	case "foreign":
		l.Bad = "foreign"
		r.ask(l, n, "/v1/blobs/"+oneOf(c.Commitment, sum(fresh(8))), nil, http.Header{"Barge-Genesis": {sum(fresh(8))}}, 8*time.Second)
	case "ready":
		get("/readyz")
	case "rest":
		tip := r.tip.Load().Height
		l.NS, l.Height = oneOf("cargo", "alpha"), tip-rand.Uint64N(min(tip, 20))
		r.list(l, n, fmt.Sprint("?from=", l.Height))
	case "name":
		var answer struct{ Registered bool }
		l.NS = oneOf("cargo", "first", "second", "third", "late")
		json.Unmarshal(get("/v1/namespaces/%s", l.NS), &answer)
		l.Got = fmt.Sprint(answer.Registered)
	case "writer":
		l.NS = "acme"
		get("/v1/namespaces/acme/writers/%x", r.writer.Public())
	case "receipt":
		l.Key = c.Commitment
		l.noteReceipt(r.command(l, r.pickThree(), nil, "get", "--receipt", "--blob", "--json", l.Key))
	case "registry":
		json.Unmarshal(r.command(l, r.pickThree(), nil, "namespace", "list", "--json"), &struct{ Hash *string }{&l.Got})
	}
	r.add(l)
}

// list asks for the first page of a list.
func (r *run) list(l *Line, n *node, query string) *Line {
	json.Unmarshal(r.ask(l, n, "/v1/namespaces/"+l.NS+"/blobs"+query, nil, nil, 8*time.Second), &struct {
		Receipts *[]Receipt
		Through  *uint64
		Next     *uint64
	}{&l.Receipts, &l.Through, &l.Next})
	return l
}

// followName runs `barge watch` for one namespace. A receipt gets the hash of the bytes that came with it as its commitment.
func (r *run) followName() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	r.busy.Go(func() {
		l := &Line{Kind: "probe", What: "follow", NS: "cargo", Height: 1, Command: true, Code: 200, T0: r.now()}
		nodes := strings.Join([]string{r.follower(1).API, r.follower(2).API, r.nodes[1].API}, ",")
		var complaint strings.Builder
		command := exec.CommandContext(ctx, r.barge, "watch", l.NS, "--from", "1", "--json", "--node", nodes, "--genesis", r.file("genesis.json"))
		command.Stderr = &complaint
		output, _ := command.Output()
		for line := range bytes.Lines(output) {
			var blob struct {
				Receipt
				Data []byte
			}
			if json.Unmarshal(line, &blob) == nil {
				blob.Commitment = sum(blob.Data)
				l.Receipts = append(l.Receipts, blob.Receipt)
			}
		}
		if ctx.Err() == nil {
			l.Code, l.Detail = 500, fmt.Sprintf("%.300s", &complaint)
		}
		r.add(l)
	})
	return cancel
}

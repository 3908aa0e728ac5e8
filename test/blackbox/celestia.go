//go:build linux

package main

// This file has the phase in which a rollup speaks Celestia's protocol, and its checks.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// framed is the namespace of that rollup. No document gives the bytes of its frames, so the box cannot tell which of its blobs were posted.
// No other phase may use it.
const framed = "epsilon"

type celestiaBlob struct {
	Namespace []byte `json:"namespace"`
	Data      []byte `json:"data"`
}

var celestiaNamespaces = [][]byte{append(make([]byte, 28), 1), append(make([]byte, 28), 2)}

// submit sends up to four blobs, which now and then make a payload.
func (r *run) submit(n *node) *Line {
	l := &Line{Kind: "submit"}
	var blobs []celestiaBlob
	for _, data := range r.newPost("", framed, 1+rand.IntN(4)).blobs {
		blobs = append(blobs, celestiaBlob{oneOf(celestiaNamespaces...), data})
	}
	params, _ := json.Marshal(blobs)
	slices.SortStableFunc(blobs, func(a, b celestiaBlob) int { return slices.Compare(a.Namespace, b.Namespace) })
	for _, blob := range blobs { // GetAll gives one namespace after another.
		l.Blobs = append(l.Blobs, sum(blob.Data))
	}
	r.call(l, n, "/celestia/"+framed, "blob.Submit", string(params)+",{}", 8*time.Second, &l.Height)
	return r.add(l)
}

// getAll reads both namespaces at the height that a Submit got.
func (r *run) getAll(n *node, submit *Line, tag string) {
	l := &Line{Kind: "getall", Tag: tag, Height: submit.Height, Key: strings.Join(submit.Blobs, ",")}
	namespaces, _ := json.Marshal(celestiaNamespaces)
	var blobs []celestiaBlob
	r.call(l, n, "/celestia/"+framed, "blob.GetAll", fmt.Sprintf("%d,%s", l.Height, namespaces), 8*time.Second, &blobs)
	for _, blob := range blobs {
		l.Blobs = append(l.Blobs, sum(blob.Data))
	}
	r.add(l)
}

// celestia submits and reads amid other posts in the same namespace, while one node after another fails.
func (r *run) celestia(dice *rand.Rand) {
	var saved pile[*Line]
	defer r.every(0.5, func() { r.try(r.newPost("blob", framed, 1), r.pick(), 8*time.Second) })()
	defer r.every(2, func() {
		if l := r.submit(r.pick()); l.Code == 200 {
			saved.add(l)
		}
	})()
	defer r.every(20, func() {
		if l, ok := saved.draw(); ok {
			r.getAll(r.pick(), l, "")
		}
	})()
	for _, what := range shuffled(dice, []string{"kill", "pause", "cut", "wipe", "restore"}) {
		r.deal(what, []*node{chosen(dice, r.ordinary(r.nodes))}, 2+3*dice.Float64(), false)
	}
	r.settle(r.nodes...)
	if l, ok := saved.drawSuch(func(l *Line) bool { return l.T0 > r.now()-30 }); ok {
		r.settle(r.nodes...)
		for _, n := range r.nodes {
			r.getAll(n, l, "final")
		}
	}
}

func (v *verdict) celestia() {
	submitted := map[string]bool{}
	for _, l := range v.of["submit"] {
		for _, blob := range l.Blobs {
			submitted[blob] = !l.refused()
		}
	}
	for _, l := range v.of["getall"] {
		if l.Code == 200 {
			own := filter(l.Blobs, func(blob string) bool { return strings.Contains(l.Key, blob) })
			v.answer(strings.Join(own, ",") == l.Key, "L8", "GetAll lacks blobs of a Submit of its height, or has them out of order", l)
			v.answer(!slices.ContainsFunc(l.Blobs, func(blob string) bool { return !submitted[blob] }), "L8", "GetAll has a blob that was refused, or never submitted", l)
		}
		if l.Tag == "final" {
			v.timing(l.Code == 200, l.T0-stale, l.T1, "L8", "a live node refused GetAll of a young block", l)
		}
	}
}

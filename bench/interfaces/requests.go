package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"mime/multipart"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A way prepares a post, which returns the ways to read the bytes back.
type way func(data []byte) (post func() (reads []func()))

func (n *network) requests() {
	node, c, ctx := follower(), n.client(follower()), context.Background()
	get := func(format string, args ...any) func() { return func() { drain(fmt.Sprintf(format, args...), nil) } }
	route := func(name string) way {
		return func(data []byte) func() []func() {
			return func() []func() {
				r := decode[struct {
					Commitment    string
					Height, Index int
				}](call(node+"/v1/namespaces/a/"+name, data))
				if name == "payloads" {
					return []func(){get("%s/v1/payloads/%s", node, r.Commitment)}
				}
				return []func(){get("%s/v1/blobs/%s", node, r.Commitment), get("%s/v1/blocks/%d/blobs/%d", node, r.Height, r.Index)}
			}
		}
	}
	timeWay("POST a blob; GET by hash; by place", route("blobs"), small, full)
	timeWay("POST a payload; GET", route("payloads"), frame, large)
	timeWay("POST a batch", func(data []byte) func() []func() {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for blob := range slices.Chunk(data, full) {
			must(must(form.CreateFormFile("blob", "blob")).Write(blob))
		}
		check(form.Close())
		return func() []func() {
			must(io.Copy(io.Discard, answer(web.Post(node+"/v1/namespaces/a/batches", form.FormDataContentType(), &body))))
			return nil
		}
	}, frame, large)
	for _, bytes := range []int{small, full} {
		var known []string
		for range 16 {
			known = append(known, decode[struct{ Commitment string }](call(node+"/v1/namespaces/a/blobs", random(bytes))).Commitment)
		}
		check(os.WriteFile(filepath.Join(work, "file"), random(bytes), 0o600))
		row("GET by hash, 4 readers", size(bytes), perSecond(20000, func(i int) { drain(node+"/v1/blobs/"+known[i%16], nil) }), perSecond(20000, func(int) { drain(plain+"/file", nil) }))
		if bytes == small {
			row("GET a receipt, one after another", "", inARow(get("%s/v1/blobs/%s/receipt", node, known[0]))+" ms", "")
			row("GET a missing blob, likewise", "", inARow(func() { must(web.Get(fmt.Sprintf("%s/v1/blobs/%x", node, random(32)))).Body.Close() })+" ms", "")
		}
	}
	timeWay("`client.Post`; `Get`; `GetAt`", func(data []byte) func() []func() {
		return func() []func() {
			r := must(c.Post(ctx, "a", data))
			return []func(){func() { must(c.Get(ctx, r.Commitment)) }, func() { must(c.GetAt(ctx, r.Height, r.Index)) }}
		}
	}, small, full)
	timeWay("`client.PostPayload`; `GetPayload`", func(data []byte) func() []func() {
		return func() []func() {
			r := must(c.PostPayload(ctx, "a", data))
			return []func(){func() { must(c.GetPayload(ctx, r.Commitment)) }}
		}
	}, large)
	row("`barge version`", "", median(5, func() { must(exec.Command(barge, "version").Output()) })+" ms", "")
	timeWay("`barge post`; `get`", func(data []byte) func() []func() {
		check(os.WriteFile(n.path("input"), data, 0o600))
		return func() []func() {
			r := decode[struct{ Commitment string }](must(n.command("post", "a", n.path("input"), "--json").Output()))
			return []func(){func() { check(n.command("get", r.Commitment).Run()) }}
		}
	}, small, large)
	row("`barge get HEIGHT/INDEX`", "128 KiB", inARow(func() { check(n.command("get", "1/0").Run()) })+" ms", "")
	row("`barge post`, one after another", size(small), inARow(func() {
		check(os.WriteFile(n.path("input"), random(small), 0o600))
		check(n.command("post", "a", n.path("input")).Run())
	})+" ms", "")

	defer n.proxy(node, "rollup")()
	await(func() bool { return isUp(at(60) + "/readyz") })
	timeWay("Proxy: Alt-DA put; get", func(data []byte) func() []func() {
		return func() []func() {
			return []func(){get("%s/altda/rollup/get/0x%x", at(60), call(at(60)+"/altda/rollup/put", data))}
		}
	}, small, large)
	timeWay("Proxy: Nitro store; read", func(data []byte) func() []func() {
		url, body := at(60)+"/nitro/rollup", rpc("daprovider_store", fmt.Sprintf("0x%x", data), "0x0")
		return func() []func() {
			cert := decode[struct{ Result map[string]string }](call(url, body)).Result["serialized-da-cert"]
			read := rpc("daprovider_recoverPayload", "0x1", fmt.Sprintf("0x%064d", 0), fmt.Sprintf("0x%080d%s", 0, cert[2:]))
			return []func(){func() { atLeast(len(data), drain(url, read)) }}
		}
	}, small, large)
	row("Proxy: Nitro store, one after another", size(small), inARow(func() {
		call(at(60)+"/nitro/rollup", rpc("daprovider_store", fmt.Sprintf("0x%x", random(small)), "0x0"))
	})+" ms", "")
	timeWay("Proxy: Celestia Submit; GetAll; Get", func(data []byte) func() []func() {
		url, ns, commitment := at(60)+"/celestia/rollup", make([]byte, 29), random(32)
		body := rpc("blob.Submit", []map[string][]byte{{"namespace": ns, "data": data, "commitment": commitment}})
		return func() []func() {
			height := decode[struct{ Result uint64 }](call(url, body)).Result
			return []func(){
				func() { atLeast(len(data), drain(url, rpc("blob.GetAll", height, [][]byte{ns}))) },
				func() { atLeast(len(data), drain(url, rpc("blob.Get", height, ns, commitment))) },
			}
		}
	}, small, 16_000_000)
}

// timeWay prints the medians of a post and of each read, one request at a time. The first try is left out.
func timeWay(name string, prepare way, sizes ...int) {
	for _, bytes := range sizes {
		times := make([][]time.Duration, 3)
		for try := range 6 {
			post := prepare(random(bytes))
			time.Sleep(20*time.Millisecond + time.Duration(bytes)*time.Second/(40<<20)) // The chain's schedule has room again.
			var reads []func()
			took := []time.Duration{timed(func() { reads = post() })}
			for _, read := range reads {
				took = append(took, timed(read))
			}
			for i := 0; i < len(took) && try > 0; i++ {
				times[i] = append(times[i], took[i])
			}
		}
		var medians []string
		for _, t := range slices.DeleteFunc(times, func(t []time.Duration) bool { return t == nil }) {
			medians = append(medians, middle(t))
		}
		data := random(bytes)
		row(name, size(bytes), strings.Join(medians, "; ")+" ms", median(5, func() { drain(plain, data) })+"; "+median(5, func() { drain(plain+"/posted", nil) })+" ms")
	}
}

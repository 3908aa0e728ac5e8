package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

func rpc(method string, params ...any) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
}

func answer(r *http.Response, err error) io.ReadCloser {
	if check(err); r.StatusCode != http.StatusOK {
		check(fmt.Errorf("%s: %s", r.Request.URL, must(io.ReadAll(r.Body))))
	}
	return r.Body
}

func open(url string, body []byte) io.ReadCloser {
	if body == nil {
		return answer(web.Get(url))
	}
	return answer(web.Post(url, "application/octet-stream", bytes.NewReader(body)))
}

func call(url string, body []byte) []byte {
	r := open(url, body)
	defer r.Close()
	return must(io.ReadAll(r))
}

func drain(url string, body []byte) int {
	r := open(url, body)
	defer r.Close()
	return int(must(io.Copy(io.Discard, r)))
}

func atLeast(wanted, got int) {
	if got < wanted {
		check(fmt.Errorf("an answer has %d bytes, not %d", got, wanted))
	}
}

func decode[T any](data []byte) (value T) { check(json.Unmarshal(data, &value)); return value }

func isUp(url string) bool {
	r, err := web.Get(url)
	return err == nil && r.Body.Close() == nil && r.StatusCode == http.StatusOK
}

func number(url, field string) int {
	var fields map[string]any
	if r, err := web.Get(url); err == nil {
		defer r.Body.Close()
		json.NewDecoder(r.Body).Decode(&fields)
	}
	value, _ := fields[field].(float64)
	return int(value)
}

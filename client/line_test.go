package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func TestPayloadsBeginInOrderAndFewAtATimeInEachNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line client.Line
		var mu sync.Mutex
		var begun []int
		var giveUp []context.CancelFunc
		post := func(ns chain.Namespace) {
			ctx, cancel := context.WithCancel(t.Context())
			number, payload := len(giveUp), chain.NewPayload([][]byte{{1}})
			giveUp, payload.Size = append(giveUp, cancel), chain.MaxPayloadSize
			go client.Feeder{Genesis: chaintest.New(1).Genesis, Namespace: ns, Line: &line, Send: func(ctx context.Context, _ []chain.Blob) ([]chain.Receipt, error) {
				mu.Lock()
				begun = append(begun, number)
				mu.Unlock()
				<-ctx.Done()
				return nil, ctx.Err()
			}}.Post(ctx, payload)
			synctest.Wait()
		}
		for range 11 {
			post("a")
		}
		post("b")
		for _, number := range []int{8, 3} { // One that waits frees no room, and one that has begun does.
			giveUp[number]()
			synctest.Wait()
		}
		if want := []int{0, 1, 2, 3, 4, 5, 6, 7, 11, 9}; !slices.Equal(begun, want) {
			t.Errorf("%v have begun, want %v", begun, want)
		}
	})
}

// answersUnread is a transport that keeps a request's body, to read it later.
type answersUnread struct{ body io.Reader }

func (a *answersUnread) RoundTrip(r *http.Request) (*http.Response, error) {
	a.body = r.Body
	return nil, errors.New("refused")
}

func TestNoByteIsSentThatACallerWritesAfterItsPayloadWasRefused(t *testing.T) {
	transport, data := &answersUnread{}, []byte("public")
	if _, err := (client.Node{URL: "http://node.test", HTTP: &http.Client{Transport: transport}}).PostPayload(t.Context(), "a", data); err == nil {
		t.Fatal("it was not refused")
	}
	copy(data, "secret")
	if sent, _ := io.ReadAll(transport.body); bytes.Equal(sent, data) {
		t.Errorf("the transport read %q", sent)
	}
}

package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// ErrStalled is a [Backend]'s answer to a post while its status has a CannotCommit. The post keeps its place in the queue for a retry.
var ErrStalled = fmt.Errorf("%w: it is cut off, or its chain has stopped", client.ErrUnavailable)

// ErrNoRoom is a [Backend]'s answer to a post while its status has a NoRoom.
var ErrNoRoom = fmt.Errorf("%w: the validators' disks are nearly full", client.ErrUnavailable)

// Backend is the running node, as the API sees it. Its methods are called from
// many goroutines at once, and only those that take a context may block.
type Backend interface {
	// Post waits until a post's blobs are committed, and so durable at a quorum. The store or [Early] then has their header. Otherwise
	// it returns ctx's error, or one that wraps [client.ErrOverloaded] or
	// [client.ErrUnavailable]; the first only if nothing of the post has left the
	// node. The API has checked the namespace, the number of blobs, and that none repeats.
	// It may also refuse with an error of [chain.Genesis.AdmitPost], or one that [IsMisplaced]. Once it has returned, the node signs nothing
	// for that call as of a later block than its head. The post is released once, whatever becomes of the call.
	Post(ctx context.Context, post pool.Request) ([]chain.Receipt, error)

	// Status returns a recent snapshot. The API fills in Height, EarliestHeight,
	// Hash, Time and Blobs from the store.
	Status() client.Status

	// Peers returns who is up. The caller may change the lists.
	Peers() client.Peers

	// IsOnChosenBranch is false while the store may hold blocks that the operator has given up.
	IsOnChosenBranch() bool

	// FirstInWindow returns a height of the store below which the node knows every window to be over, although it may still hold those blocks. It may be zero.
	FirstInWindow() uint64

	// ReviewWindow returns once FirstInWindow has taken account of the store's tip.
	ReviewWindow(ctx context.Context)

	// Charters returns what is on record for the next charter.
	Charters() charters.State

	// Registry returns the registry that is in force at the height being decided. It is never nil.
	Registry() *chain.Registry

	// Clock returns the node's time. The API never dates anything by the wall clock itself.
	Clock() clock.Reading

	// NextCommit returns a channel that is closed once the store's tip has moved.
	NextCommit() <-chan struct{}

	// Confirm returns a channel that is closed once the store, with the headers of [Early], and the registry are shown to have all that has been
	// committed anywhere by now. That rests on what a quorum signs after the call, and on no clock. It may never be closed.
	Confirm() <-chan struct{}

	// Testify waits for such a confirmation, and returns what the quorum has signed, with the path from a client's nonce. It gives up when ctx ends.
	Testify(ctx context.Context, nonce chain.Hash) (_ chain.Testimony, ok bool)

	// StalledFor returns for how long the node has been watching the chain without learning of a new block. Time in which it did not run, or rebuilt its index, does not count.
	StalledFor() time.Duration

	// Resume passes an order, whose signature has been checked, to the validators that it names. A follower refuses it.
	Resume(chain.Resume) error

	// Repair asks for a damaged block to be fetched again.
	Repair(height uint64)

	// RenewSearch has the node's contacts asked again for the older blocks that it lacks.
	RenewSearch()

	// CountPost adds a request to the metrics, once, by how it has ended. Only one that was "saved" has a wait.
	CountPost(outcome string, wait time.Duration)

	// Metrics serves the node's Prometheus metrics.
	Metrics() http.Handler
}

package connector

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// failedPostTime is the least that a failed post takes at a [Host.Patient] host.
const failedPostTime = time.Second

// Failure makes a [Backend]'s error into one that a rollup may be told. It is never [client.ErrNotFound].
func (h *Host) Failure(err error) error {
	code, ok := errors.AsType[client.Code](err)
	switch {
	case !ok:
		return err
	case code == client.ErrNotFound, code.Status() == 0:
		return reply.Refuse(client.ErrUnavailable, "The data cannot be had here now. Ask again.")
	}
	if p, ok := errors.AsType[*client.Problem](err); ok && p.Code == code {
		tidy := *p // A proxy has it from a node, which may lie.
		tidy.Status, tidy.Title = code.Status(), http.StatusText(code.Status())
		return &tidy
	}
	return reply.Refuse(code, "%v", err)
}

// AfterCommit is [Host.Failure] for a request whose frame has been committed. Any other code than "unavailable" would deny that.
func (h *Host) AfterCommit(err error) error {
	err = h.Failure(err)
	if p, ok := errors.AsType[*client.Problem](err); ok && p.Code != client.ErrUnavailable {
		return reply.Refuse(client.ErrUnavailable, "The frame was committed, but its answer cannot be made now. Post the same bytes again, which is safe.")
	}
	return err
}

// Problem returns the refusal for an error of a handler or of the [Backend].
func (h *Host) Problem(err error) *client.Problem { return reply.ProblemOf(err, h.Logger) }

// Commit is [Backend.Post], with the wait of a patient host.
func (h *Host) Commit(w http.ResponseWriter, r *http.Request, u Upload) (Posted, error) {
	held := time.After(failedPostTime)
	posted, err := h.Post(w, r, u)
	if err != nil && h.Patient {
		await(r.Context(), held)
	}
	return posted, h.Failure(err)
}

func await(ctx context.Context, until <-chan time.Time) {
	select {
	case <-until:
	case <-ctx.Done():
	}
}

// Fallback is how long a stall a rollup's owner will sit out before its batcher posts to the parent chain. Zero means any.
//
// A fallback keeps the rollup posting through an outage of this chain. It is off by default because the parent chain
// costs far more, and Nitro then pays for ten batches. Set it if a stall of that length costs the rollup more. See journal/failover.md.
type Fallback time.Duration

// ParseFallback reads the value of fallback_after.
func ParseFallback(text string) (Fallback, error) {
	after, err := time.ParseDuration(text)
	if err != nil || after <= 0 {
		return 0, reply.Refuse(client.ErrInvalid, "Give fallback_after as a positive duration with its unit, such as 90s or 5m.")
	}
	return Fallback(after), nil
}

// IsDue reports whether a post that got a refusal should go to the parent chain.
func (f Fallback) IsDue(h *Host, p *client.Problem) bool {
	return f > 0 && (p.Code == client.ErrUnavailable || p.Code == client.ErrPending) && h.StalledFor() >= time.Duration(f)
}

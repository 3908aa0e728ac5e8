package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// ErrBusy says that a request has not got through to its object, so the failure says nothing of that.
var ErrBusy = errors.New("the store is busy or out of reach")

// ErrInternal says that the server has failed, or has broken its answer off. That may pass, or may be its answer for a damaged object.
var ErrInternal = errors.New("the store's server has failed")

// ErrTooLarge says that the server, or a gateway before it, takes no object of that size.
var ErrTooLarge = errors.New("the store refuses so large an object")

// A throttled request is repeated after firstPause, and then ever less often. Some providers take only one write a second to a key.
const firstPause, lastPause = 150 * time.Millisecond, 3 * time.Second

// patiently repeats a request while the server throttles it. Such a request has had no effect, and will have none.
func patiently(ctx context.Context, request func() error) error {
	for pause := firstPause; ; pause *= 2 {
		err := request()
		if answer := minio.ToErrorResponse(err); pause > lastPause || answer.StatusCode != http.StatusTooManyRequests && answer.Code != "SlowDown" {
			return classify(err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return classify(err)
		}
	}
}

func classify(err error) error {
	_, isCut := errors.AsType[net.Error](err)
	if status := minio.ToErrorResponse(err).StatusCode; isCut || status == http.StatusTooManyRequests || status > http.StatusInternalServerError {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	} else if status == http.StatusInternalServerError || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", ErrInternal, err)
	} else if status == http.StatusRequestEntityTooLarge || minio.ToErrorResponse(err).Code == "EntityTooLarge" {
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	}
	return err
}

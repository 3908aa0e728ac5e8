package api

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHalfClosedConnectionIsCheckedSoonAndThenSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began, checks := &hangupWatch{}, time.Now(), 0
		if w.pause(); time.Since(began) > 50*time.Millisecond {
			t.Errorf("the first check came after %v", time.Since(began))
		}
		for ; time.Since(began) < time.Minute; checks++ {
			w.pause()
		}
		if checks > 60 {
			t.Errorf("%d checks in a minute", checks)
		}
	})
}

func TestAnOpeningByHTTP10EndsIfItsClientClosesLate(t *testing.T) {
	for _, c := range []struct {
		path  string
		after time.Duration
		ends  bool
	}{{"/epochs", time.Second, true}, {"/epochs", time.Millisecond, false}, {"/blobs", time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			conn := &connection{}
			conn.ctx, conn.cancel = context.WithCancel(t.Context())
			sending, closeHalf := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, conn))
			r := httptest.NewRequestWithContext(sending, "POST", "/v1/namespaces/a"+c.path, nil)
			r.ProtoMinor = 0
			_, stop := watchHangup(r)
			defer stop()
			time.Sleep(c.after)
			closeHalf()
			if time.Sleep(5 * time.Second); (conn.ctx.Err() != nil) != c.ends {
				t.Errorf("%s with a close after %v: %v", c.path, c.after, conn.ctx.Err())
			}
		})
	}
}

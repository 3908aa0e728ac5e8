package objects

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// hasty answers before it has read a request's body, as a transport may.
type hasty struct{ unread io.Reader }

func (h *hasty) RoundTrip(r *http.Request) (*http.Response, error) {
	h.unread = r.Body
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestAnAnsweredRequestTakesNoBytesFromItsRetry(t *testing.T) {
	var transport hasty
	body := strings.NewReader("bytes")
	if _, err := (onlyS3{&transport}).RoundTrip(httptest.NewRequest("PUT", "/", body)); err != nil {
		t.Fatal(err)
	}
	body.Reset("bytes")
	if late, err := io.ReadAll(transport.unread); string(late) != "bytes" || body.Len() != len("bytes") {
		t.Errorf("the first attempt sends %q, %v, and leaves the second %d bytes", late, err, body.Len())
	}
}

package objects

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxRefusal is more than an S3 server's error takes.
const maxRefusal = 64 << 10

// onlyS3 fails a request that something in front of the bucket has answered in its place.
// The library would take a web page for an object, and any 404 for the word that an object is missing.
type onlyS3 struct{ http.RoundTripper }

func (t onlyS3) RoundTrip(r *http.Request) (*http.Response, error) {
	r, err := withOwnBody(r)
	if err != nil {
		return nil, err
	}
	answer, err := t.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	isForeign := false
	switch answer.StatusCode {
	case http.StatusOK:
		isForeign = answer.Header.Get("ETag") == "" && strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html")
	case http.StatusNotFound:
		body, err := readUpTo(answer.Body, -1, maxRefusal)
		answer.Body.Close()
		answer.Body, isForeign = io.NopCloser(bytes.NewReader(body)), err != nil || !bytes.Contains(body, []byte("</Code>"))
	}
	if isForeign {
		answer.Body.Close()
		return nil, fmt.Errorf("the answer, with the status %d, is not that of an S3 server", answer.StatusCode)
	}
	return answer, nil
}

// withOwnBody copies a request and its body. The library rewinds that for a retry, while a transport that got an early answer may still be reading it.
func withOwnBody(r *http.Request) (*http.Request, error) {
	if r.Body == nil || r.Body == http.NoBody {
		return r, nil
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	own := *r
	own.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	own.Body, _ = own.GetBody()
	return &own, err
}

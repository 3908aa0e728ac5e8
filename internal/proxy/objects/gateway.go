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

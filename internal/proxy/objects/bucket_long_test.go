//go:build long

package objects_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/proxy/objects"
	"github.com/barge-chain/barge/test/harness/s3"
)

func TestABucketInSeaweedFS(t *testing.T) {
	bucket := s3.Start(t)
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", s3.KeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3.Secret)
	s := open(t, bucket.URL)
	testStore(t, s, 1200) // A list has pages of 1,000.

	wantFailure := func(what string, s objects.Store) {
		if _, err := s.Get(t.Context(), "a/b", 0, 10); err == nil || errors.Is(err, objects.ErrMissing) {
			t.Errorf("a get %s: %v", what, err)
		}
	}
	wantFailure("from a mistyped bucket", open(t, strings.Replace(bucket.URL, "blobs", "blbos", 1)))
	t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
	wantFailure("with a mistyped secret", open(t, bucket.URL))
	bucket.Kill()
	wantFailure("from a dead server", s)
}

package recorder

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
)

// The checker ignores silence, so a bad answer must never pass for it.
func TestOnlyALostAnswerIsSilent(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
		cut    bool
		want   audit.Answer
	}{
		{200, "bytes", false, audit.OK},
		{200, "by", true, audit.Silent},
		{404, `{"code":"not_found"}`, false, audit.NotFound},
		{410, `{"code":"expired"}`, false, audit.Expired},
		{503, `{"code":"unavailable"}`, false, audit.Unavailable},
		{400, `{"code":"invalid"}`, false, audit.Unclear},
		{404, "page not found", false, audit.Unclear},
		{500, "", false, audit.Unclear},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if c.cut {
				w.Header().Set("Content-Length", "1000")
			}
			w.WriteHeader(c.status)
			_, _ = w.Write([]byte(c.body))
		}))
		_, err := client.Node{URL: server.URL}.Blob(t.Context(), chain.Hash{})
		if got := answerOf(err); got != c.want {
			t.Errorf("%d %q is recorded as %q, not %q", c.status, c.body, got, c.want)
		}
		server.Close()
	}
}

func TestARecordThatBreaksOffIsReadAsFarAsItGoes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl.gz")
	file, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	const lines = 1000
	for i := range lines {
		file.Observe(audit.Read{Node: "v000", Commitment: chain.Sum([]byte{byte(i), byte(i >> 8)})})
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	read := 0
	count := func(audit.Observation) { read++ }
	if whole, err := Replay(path, count); !whole || err != nil || read != lines {
		t.Fatalf("read %d lines, whole %t, %v", read, whole, err)
	}
	if err := os.Truncate(path, 20_000); err != nil {
		t.Fatal(err)
	}
	read = 0
	if whole, err := Replay(path, count); whole || err != nil || read == 0 || read == lines {
		t.Fatalf("read %d lines of a cut record, whole %t, %v", read, whole, err)
	}
}

package objects

import (
	"os"
	"testing"

	"github.com/barge-chain/barge/internal/known"
)

func TestABucketsURLThatLacksASlashIsNoFolder(t *testing.T) {
	bug := known.Open(t, 3016, "became a local folder")
	t.Chdir(t.TempDir())
	_, _ = Open("s3:/blobs/archive") // It may be refused, or taken for the bucket.
	if _, err := os.Stat("s3:"); err == nil {
		bug.Error("s3:/blobs/archive became a local folder")
	}
}

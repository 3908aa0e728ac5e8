package objects

import (
	"os"
	"testing"
)

func TestABucketsURLThatLacksASlashIsNoFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	_, _ = Open("s3:/blobs/archive") // It may be refused, or taken for the bucket.
	if _, err := os.Stat("s3:"); err == nil {
		t.Error("s3:/blobs/archive became a local folder")
	}
}

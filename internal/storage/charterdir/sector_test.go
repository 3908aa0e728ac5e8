package charterdir_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/durable"
)

func TestALinkOnABadSectorIsTakenFromAnotherFolder(t *testing.T) {
	n, fs := chaintest.New(4), vfs.NewMem()
	blank, draft := n.Copy(), n.Propose(0)
	draft.Retention.Duration += time.Hour
	n.Announce(n.Anchor(), n.Approved(draft, n.Anchor()))
	d, err := charterdir.Open(fs, n.Genesis, "store/charters", "state/charters")
	if err == nil {
		err = d.Keep(n.Genesis)
	}
	if err == nil {
		_, err = durable.Replace(fs, "store/label", []byte("The device answers."))
	}
	if err != nil {
		t.Fatal(err)
	}
	disk := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "store/charters/1.link" && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := charterdir.Open(disk, blank, "store/charters", "state/charters"); err != nil || blank.NewestCharter().Number != 1 {
		t.Errorf("it knows charter %d: %v", blank.NewestCharter().Number, err)
	}
}

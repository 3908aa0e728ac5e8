package archive

import (
	"bytes"
	"encoding/json"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// bookmark is a file beside the checkpoint that says which heights have been read back, so that a start goes on where the last run ended.
//
// It is not in the store, since a backup would then carry it along and hide what the backup lacks. And it counts only
// for a store that has the stamp which this proxy put last. Without it, all of the store is checked.
type bookmark struct {
	path     string       // empty if there is no checkpoint
	windowAt atomic.Int64 // when the window was last doubted, in Unix milliseconds
}

// checked is the contents of a bookmark.
type checked struct {
	Root     string
	Stamps   [2][]byte // the one that is about to be put, and the one before it, which a kill may leave
	Era      chain.Era
	Heights  heights
	WindowAt int64
	Sum      chain.Hash
}

func (c checked) encode() []byte {
	c.Sum = chain.Hash{}
	data, _ := json.Marshal(c) // Numbers and text always encode.
	c.Sum = chain.Sum(data)
	data, _ = json.Marshal(c)
	return data
}

// KeepBookmarkIn names the file. It must come before [Archive.Run].
func (a *Archive) KeepBookmarkIn(path string) { a.bookmark.path = path }

// saveBookmark comes before the stamp is replaced.
func (a *Archive) saveBookmark(stamp, next []byte) {
	if a.bookmark.path == "" {
		return
	}
	c := checked{Root: a.root, Stamps: [2][]byte{next, stamp}, WindowAt: a.bookmark.windowAt.Load()}
	c.Era, c.Heights = a.checked()
	if file, err := durable.Replace(vfs.Default, a.bookmark.path, c.encode()); err == nil { // The old one does not fit the new stamp.
		_ = file.Close() // It has been synced.
	}
}

// dropBookmark is for a store that has turned out to be another.
func (a *Archive) dropBookmark() {
	if a.bookmark.path != "" {
		_ = os.Remove(a.bookmark.path) // The next stamp outdates it too.
	}
}

// resume takes the bookmark's word, if the store has its stamp and the progress its era.
func (a *Archive) resume(stamp []byte) {
	var c checked
	data, err := os.ReadFile(a.bookmark.path)
	if err != nil || json.Unmarshal(data, &c) != nil || !bytes.Equal(data, c.encode()) || c.Root != a.root || c.Era != a.snapshot().Era {
		return
	} else if len(stamp) == 0 || !bytes.Equal(stamp, c.Stamps[0]) && !bytes.Equal(stamp, c.Stamps[1]) {
		a.log.Warn("the archive is not as this proxy left it, so all of it is checked again")
		return
	}
	a.bookmark.windowAt.Store(min(c.WindowAt, time.Now().UnixMilli()))
	a.trust(c.Heights)
}

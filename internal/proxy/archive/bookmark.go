package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// bookmark is a file beside the checkpoint that says which heights have been read back, so that a start goes on where the last run ended.
//
// A copy of a running archive has holes, which a copy of the bookmark would hide. So it counts only for a store that has the stamp
// which this proxy put last, and only if neither file is a copy. A second file, the seal, has what no copy keeps: what the file
// system says of the two, or a bucket's address. Without either file, all of the store is checked.
type bookmark struct {
	path     string       // empty if there is no checkpoint
	sealed   []byte       // the seal's contents, under the archive's writer
	windowAt atomic.Int64 // when the window was last doubted, in Unix milliseconds

	nextExpired atomic.Uint64 // the height below the window whose turn to be doubted comes next
}

// checked is the contents of a bookmark.
type checked struct {
	Root     string
	Stamps   [2][]byte // the one that is about to be put, and the one before it, which a kill may leave
	Era      chain.Era
	Heights  heights
	WindowAt int64
	Expired  uint64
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
	c := checked{Root: a.root, Stamps: [2][]byte{next, stamp}, WindowAt: a.bookmark.windowAt.Load(), Expired: a.bookmark.nextExpired.Load()}
	c.Era, c.Heights = a.checked()
	if file, err := durable.Replace(vfs.Default, a.bookmark.path, c.encode()); err == nil { // The old one does not fit the new stamp.
		_ = file.Close() // It has been synced.
	}
}

func (b *bookmark) sealPath() string { return b.path + ".seal" }

// seal returns what tells the bookmark's file, and the store, from any copy.
func (a *Archive) seal(stampKey string) []byte {
	seal := fileIdentity(a.bookmark.path)
	if folder, ok := a.store.(objects.Local); ok {
		seal += " " + fileIdentity(folder.Path(stampKey))
	} else if bucket, ok := a.store.(objects.Remote); ok {
		seal += " " + bucket.Address()
	}
	return []byte(seal + "\n")
}

func fileIdentity(path string) string {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return "none"
	}
	return fmt.Sprintf("%d-%d", info.Ino, info.Ctim.Nano())
}

// saveSeal comes after either file has been written. A kill just before it costs only a check.
func (a *Archive) saveSeal(stampKey string) {
	if a.bookmark.path == "" {
		return
	}
	if seal := a.seal(stampKey); !bytes.Equal(seal, a.bookmark.sealed) {
		if file, err := durable.Replace(vfs.Default, a.bookmark.sealPath(), seal); err == nil {
			a.bookmark.sealed, _ = seal, file.Close() // It has been synced.
		}
	}
}

// dropBookmark is for a store that has turned out to be another.
func (a *Archive) dropBookmark() {
	if a.bookmark.path != "" {
		_ = os.Remove(a.bookmark.path) // The next stamp outdates it too.
	}
}

// resume takes the bookmark's word, if its seal is unbroken, the store has its stamp and the progress its era.
func (a *Archive) resume(s *sign) {
	var c checked
	data, err := os.ReadFile(a.bookmark.path)
	if err != nil || json.Unmarshal(data, &c) != nil || !bytes.Equal(data, c.encode()) || c.Root != a.root || c.Era != a.snapshot().Era {
		return
	}
	sealed, _ := os.ReadFile(a.bookmark.sealPath()) // A missing one fits nothing.
	hasStamp := len(s.stored) > 0 && (bytes.Equal(s.stored, c.Stamps[0]) || bytes.Equal(s.stored, c.Stamps[1]))
	if !hasStamp || !bytes.Equal(sealed, a.seal(s.key)) {
		a.log.Warn("the archive is not as this proxy left it, or is a copy, so all of it is checked again")
		return
	}
	a.bookmark.windowAt.Store(min(c.WindowAt, time.Now().UnixMilli()))
	a.bookmark.nextExpired.Store(c.Expired)
	a.trust(c.Heights)
}

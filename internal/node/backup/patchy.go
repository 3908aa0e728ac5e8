package backup

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/sectors"
)

// mostUnread is how much of one file may be unreadable before its drive counts as failing.
const mostUnread = 16 << 20

// shortRun is what a short run of bad sectors can cost: two reads of a [copier]. That may be all of a small file.
const shortRun = 512 << 10

// patchy reads the start of a file, with zeros where it cannot be read. Package sectors does that page by page, but only for
// short runs, since a node writes over what it takes for damage. A copy leaves the original alone, and so can go past a longer one.
type patchy struct {
	file             vfs.File
	size, at, unread int64
}

// Read fails once half of the file is unreadable, unless that is a [shortRun] on a drive that gives its other files.
func (p *patchy) Read(buffer []byte) (int, error) {
	if p.at == p.size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), p.size-p.at)]
	n, err := p.file.ReadAt(buffer, p.at)
	if diskerr.IsDevice(err) {
		n, err = p.file.ReadAt(buffer, p.at)
	}
	if diskerr.IsDevice(err) {
		if p.unread += int64(len(buffer)); p.unread <= min(mostUnread, p.size/2) || p.unread <= shortRun && sectors.AnswersBeside(p.file) {
			clear(buffer)
			n, err = len(buffer), nil
		}
	}
	p.at += int64(n)
	return n, err
}

// hasZeros reports whether any have stood in for the file's bytes.
func (p *patchy) hasZeros() bool { return p.unread > 0 || sectors.HasBadSector(p.file) }

// Package files keeps a node within its limit on open files.
//
// [Divide] gives strangers only the descriptors that the store, the signing log
// and the members cannot need. If descriptors run out all the same, as when
// another program takes all that the machine has, [Waiting] makes the disk's
// users wait for one instead of failing.
package files

import (
	"fmt"
	"syscall"

	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// own covers the standard streams, the runtime, the listeners, the home's
	// lock, the signing log, and small files that are open for a moment.
	own = 32
	// AdminConnections is how many connections the admin port takes at once.
	AdminConnections = 8

	// A connection to the API is a socket, and its request may hold a file: a
	// token, a segment or a table of the index.
	perAPIConnection = 2

	// More of these would cost memory and gain nothing.
	maxHandshakes     = 1024
	maxAPIConnections = 4096
	// With fewer of these nobody could get in, so they are given whatever the limit.
	minHandshakes     = 16
	minAPIConnections = 16
)

// Budget is how many connections each port takes from those who are not known
// to be members. Beyond that it refuses or displaces them.
type Budget struct {
	Handshakes     int // sockets on the peer port that are not yet sessions
	APIConnections int
	// Needed is the lowest limit that leaves the store, the log and the members all that they can use.
	Needed int
}

// Divide shares out a limit on open files, given the most sockets that members
// can take. A quarter of what is left goes to handshakes, and the rest to the API.
func Divide(limit, memberSockets int) Budget {
	reserved := own + AdminConnections + store.MaxOpenFiles + memberSockets
	b := Budget{Needed: reserved + minHandshakes + perAPIConnection*minAPIConnections}
	spare := max(0, limit-b.Needed)
	b.Handshakes = min(minHandshakes+spare/4, maxHandshakes)
	spare -= b.Handshakes - minHandshakes
	b.APIConnections = min(minAPIConnections+spare/perAPIConnection, maxAPIConnections)
	return b
}

// Limit returns this process's limit on open files. Go has raised it to the hard limit.
func Limit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

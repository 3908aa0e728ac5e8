package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ExpiredElsewhere ends a read that most nodes refuse with [ErrExpired], while others do not say what they keep.
// Any of those may be an archive that has it. So this is [ErrUnavailable], and not ErrExpired, which says that none of the nodes has it.
type ExpiredElsewhere struct {
	Refusal error    // of the nodes that have answered
	Silent  []string // the URLs of the others
}

func (e *ExpiredElsewhere) Error() string {
	return fmt.Sprintf("most nodes say that its window is over, and there is no answer from %s; ask again only if that may be an archive: %v",
		strings.Join(e.Silent, " or "), e.Refusal)
}

// Unwrap returns [ErrUnavailable].
func (e *ExpiredElsewhere) Unwrap() error { return ErrUnavailable }

// keeping is a node's last word on what it keeps.
type keeping struct {
	isMore bool // than the window
	at     time.Time
}

// isArchive reports whether the caller or the node itself has said that it keeps more than the window.
func (c *Client) isArchive(node int) bool {
	said := c.nodes[node].keeps.Load()
	return said != nil && said.isMore || slices.Contains(c.archives, node)
}

// judgeExpiry returns how a call ends that most nodes have refused with [ErrExpired], or else the URL of an archive to wait for.
// What a node keeps is its own setting. So only its word since the call began shows that it is no archive.
func (c *Client) judgeExpiry(refusal error, began time.Time, hasAnswered func(node int) bool) (awaited string, _ error) {
	var silent []string
	for i, n := range c.nodes {
		switch said := cmp.Or(n.keeps.Load(), &keeping{}); {
		case hasAnswered(i):
		case c.isArchive(i):
			return c.publicURL(i), nil
		case said.at.Before(began):
			silent = append(silent, c.publicURL(i))
		}
	}
	if silent != nil {
		return "", &ExpiredElsewhere{refusal, silent}
	}
	return "", refusal
}

// streamKey is in the context of the reads of a stream, which its caller cannot simply repeat.
type streamKey struct{}

// awaitsForEver reports whether a call waits for an archive until its context ends. A stream does, and any call for one that the caller has named.
func (c *Client) awaitsForEver(ctx context.Context, hasAnswered func(node int) bool) bool {
	return ctx.Value(streamKey{}) != nil || slices.ContainsFunc(c.archives, func(node int) bool { return !hasAnswered(node) })
}

// errNoArchive is no [ExpiredElsewhere], since this node may well have it.
func errNoArchive(url string, refusal error) error {
	return fmt.Errorf("%w: %s calls itself an archive and gives no answer, so ask again later; the others say: %v", ErrUnavailable, url, refusal)
}

package pool

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// leastMemory is what a blob counts for at least, since each post also takes its time whenever the pool is sorted.
const leastMemory = 16 << 10

// contents is a pool's posts, with the indexes and sums that spare each new post a look at all the others.
type contents struct {
	posts  []*Post // oldest first; see [contents.sweep]
	byID   map[chain.Hash]*Post
	blobs  map[chain.Hash]sharedBlob
	count  int // of the posts' blobs
	memory int // that those take

	ordered   int  // how many of the posts are records or openings
	isLinedUp bool // see [contents.lineUp]

	// The weight of the posts. Manifests are counted apart, so that they never take the room that their pieces need.
	weight     int
	sources    map[source]int
	namespaces map[chain.Namespace]int
	adopted    map[chain.Namespace]int // for followers
	manifests  map[source]int          // a number of posts
}

// sharedBlob is bytes that several posts may have.
type sharedBlob struct {
	chain.Blob
	posts int
}

func newContents() contents {
	return contents{
		byID: map[chain.Hash]*Post{}, blobs: map[chain.Hash]sharedBlob{},
		sources: map[source]int{}, namespaces: map[chain.Namespace]int{}, adopted: map[chain.Namespace]int{}, manifests: map[source]int{},
	}
}

func (c *contents) insert(post *Post) {
	c.posts, c.byID[post.id] = append(c.posts, post), post
	c.tally(post, 1)
}

// delete takes a post out of all but the list, which [contents.sweep] must repair before the event ends.
func (c *contents) delete(post *Post) {
	delete(c.byID, post.id)
	post.isGone, c.isLinedUp = true, c.isLinedUp && !post.isOrdered()
	c.tally(post, -1)
}

func (c *contents) sweep() {
	if len(c.posts) > len(c.byID) {
		c.posts = slices.DeleteFunc(c.posts, func(post *Post) bool { return post.isGone })
	}
}

// adopt notes that a follower has handed over a post that is here.
func (c *contents) adopt(post *Post) {
	c.tally(post, -1)
	post.adopted = true
	c.tally(post, 1)
}

// tally counts a post in, with a sign of 1, or out, with -1.
func (c *contents) tally(post *Post, sign int) {
	c.count, c.memory = c.count+sign*len(post.blobs), c.memory+sign*memoryOf(post.refs)
	if post.isOrdered() {
		c.ordered += sign
	}
	for _, blob := range post.blobs {
		if posts := c.blobs[blob.Commitment()].posts + sign; posts > 0 {
			c.blobs[blob.Commitment()] = sharedBlob{blob, posts}
		} else {
			delete(c.blobs, blob.Commitment())
		}
	}
	if post.isManifest() {
		addTo(c.manifests, post.source, sign)
		return
	}
	c.weight += sign * post.weight
	addTo(c.sources, post.source, sign*post.weight)
	if addTo(c.namespaces, post.source.namespace, sign*post.weight); post.adopted {
		addTo(c.adopted, post.source.namespace, sign*post.weight)
	}
}

func addTo[K comparable](sums map[K]int, key K, amount int) {
	if sums[key] += amount; sums[key] == 0 {
		delete(sums, key)
	}
}

func memoryOf(refs []chain.BlobRef) (bytes int) {
	for _, ref := range refs {
		bytes += max(ref.Size, leastMemory)
	}
	return bytes
}

// source is all of a post that its account depends on. Room is counted by source, since a long backlog has many posts from few.
type source struct {
	namespace chain.Namespace
	author    chain.PublicKey
}

func (s source) account(w World) order.Account {
	return order.AccountOf(w.Registry(), s.namespace, s.author)
}

package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

func TestALightUsersBurstGoesAheadOfManyThatFloodTheCommons(t *testing.T) {
	const flooders, light = 39, 100
	w := newWorld()
	flood := func() (posts []*order.Post) {
		for author := range byte(flooders) {
			posts = append(posts, w.singles(net.MaxBlobs, 1+author, "junk", time.Hour)...)
		}
		return posts
	}
	for block := 1; block <= 300; block++ {
		var burst []*order.Post
		if block%100 == 0 { // That is under half of an equal part.
			burst = w.singles(net.MaxBlobs, light, "rollup", 0)
		}
		taken := w.Shares().Arrange(append(flood(), burst...))[:net.MaxBlobs]
		if burst != nil && !slices.Equal(taken, burst) {
			t.Errorf("block %d has %s", block, spell(taken))
		}
		w.commit(time.Second, taken...)
	}
}

package chain_test

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// BenchmarkVerifyPosts checks rows of posts that ten followers have signed.
func BenchmarkVerifyPosts(b *testing.B) {
	n := chaintest.New(4)
	for _, count := range []int{1, 16, 128} {
		var posts []chain.SignedPost
		for i, blob := range numbered(count, 5) {
			name := fmt.Sprint("f", i%10)
			posts = append(posts, n.SignPost(chaintest.Key(name), n.Ticket(name), []chain.BlobRef{blob.Ref("a")}, 0))
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if _, err := n.VerifyPosts(posts); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/post")
		})
	}
}

package pool

import "github.com/barge-chain/barge/chain"

// VerifyEach checks signatures together, and returns the zero post for each false one. It may be called on any goroutine.
func VerifyEach(charter *chain.Charter, posts []chain.SignedPost) []chain.VerifiedPost {
	verified, err := charter.VerifyPosts(posts)
	if err != nil {
		verified = make([]chain.VerifiedPost, len(posts))
		for i, post := range posts {
			verified[i], _ = charter.VerifyPost(post)
		}
	}
	return verified
}

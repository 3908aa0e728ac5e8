package archive

import (
	"time"

	"github.com/barge-chain/barge/internal/flow"
)

// Each worker has a window of its own. On a full link new blobs come first, then gaps, and then checks, which leave most of it to the rollup.
// A window that has just doubled can make a request take twice its Slow, which must stay far below storeTimeout.
var (
	following = flow.Limits{Least: 32, Most: MostRequests, Quick: time.Second, Slow: 2 * time.Second}
	packing   = flow.Limits{Least: 2, Most: 32, Quick: time.Second, Slow: 2 * time.Second}
	filling   = flow.Limits{Least: 32, Most: MostRequests, Quick: 500 * time.Millisecond, Slow: 1500 * time.Millisecond}
	reading   = flow.Limits{Least: parallelChecks, Most: MostRequests, Slow: time.Second}
	// segments is for work on whole segments, each of which takes several requests in a row.
	segments = flow.Limits{Least: 1, Most: sweptAtOnce, Slow: 3 * time.Second}
)

// MostRequests is how many one worker has under way at most. At 100 ms each, that is more than Amazon's S3 takes for one prefix.
const MostRequests = 512

// typicalObject stands for the size of one that has yet to be read.
const typicalObject = 64 << 10

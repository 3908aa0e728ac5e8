package traffic

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// tally counts the posts and the bytes of each class that are due between two times.
func tally(posts []Post, from, to time.Duration) (count, size map[Class]float64) {
	count, size = map[Class]float64{}, map[Class]float64{}
	for _, p := range posts {
		if p.At >= from && p.At < to {
			count[p.Class]++
			size[p.Class] += float64(p.Size)
		}
	}
	return count, size
}

func TestHarborHasItsStatedShape(t *testing.T) {
	const seconds = 1000
	for _, load := range []float64{10, HarborLoad} {
		posts, senders := Mix{Load: load}.Harbor(1, 0, seconds*time.Second), HarborSenders()
		count, size := tally(posts, 0, seconds*time.Second)
		near(t, "the load", (size[Small]+size[Batch]+size[Payload])/seconds/1e6, load)
		near(t, "the payloads' load", size[Payload]/seconds/1e6, load*2/3)
		near(t, "the small posts a second", count[Small]/seconds, 10*load)

		sizes, bySender := map[Class][]int{}, make([]float64, len(senders))
		for _, p := range posts {
			sizes[p.Class] = append(sizes[p.Class], p.Size)
			bySender[p.Sequencer]++
			if s := senders[p.Sequencer]; s.Class != p.Class || s.Namespace != p.Namespace || p.Class == Batch && p.Size%chain.MaxBlobSize != 0 {
				t.Fatalf("%+v is no post of %+v", p, s)
			}
		}
		slices.Sort(sizes[Small])
		near(t, "the median small post", float64(sizes[Small][len(sizes[Small])/2]), 2048)
		near(t, "the mean small post", size[Small]/count[Small], meanSmall)
		near(t, "the largest batch", float64(slices.Max(sizes[Batch])), 6*chain.MaxBlobSize)
		near(t, "the largest payload", float64(slices.Max(sizes[Payload])), 16<<20)
		for _, i := range []int{1, 2, 31, 32, 40} {
			near(t, "the rate of "+string(senders[i].Namespace), bySender[i]/seconds, senders[i].Posts*load/HarborLoad)
		}
		near(t, "the first application's posts against the tenth's", bySender[31]/bySender[40], 10)
		if len(senders) != 231 || !slices.IsSortedFunc(posts, func(a, b Post) int { return int(a.At - b.At) }) {
			t.Errorf("there are %d senders, or the posts are out of order", len(senders))
		}
	}
}

func TestBurstsBringTheirStatedLoad(t *testing.T) {
	const load, apart = 3000, 12 * time.Second // so that a quarter of a second has many posts
	bursts := slices.Clone(Bursts)
	for i := range bursts {
		bursts[i].At = time.Duration(i) * apart
	}
	posts := Mix{Load: load}.Harbor(1, -2*time.Second, 3*apart, bursts...)
	for _, c := range []struct {
		what         string
		from, length time.Duration
		small, other float64 // seconds' worth
	}{
		{"before the bursts", -2 * time.Second, 2 * time.Second, 2, 2},
		{"double", 0, 10 * time.Second, 20, 20},
		{"between two", 10 * time.Second, 2 * time.Second, 2, 2},
		{"small", apart, 10 * time.Second, 30, 10},
		{"spike", 2 * apart, 250 * time.Millisecond, 3, 3},
		{"after the bursts", 2*apart + 250*time.Millisecond, 2 * time.Second, 2, 2},
	} {
		count, size := tally(posts, c.from, c.from+c.length)
		near(t, c.what+", small posts", count[Small], c.small*10*load)
		near(t, c.what+", batches", size[Batch], c.other*0.3e6*load)
		near(t, c.what+", payloads", size[Payload], c.other*2e6/3*load)
	}
}

func TestHarborsBytesAreNewInEachPostAndRun(t *testing.T) {
	seen := map[chain.Hash]bool{}
	for _, post := range (Mix{Load: HarborLoad}).Harbor(1, 0, time.Second) {
		for salt := range uint64(2) {
			var whole []byte
			for _, blob := range post.Blobs(salt) {
				if whole = append(whole, blob.Bytes()...); seen[blob.Commitment()] {
					t.Fatalf("%+v repeats a blob", post)
				}
				seen[blob.Commitment()] = true
			}
			if len(whole) != post.Size || !bytes.Equal(whole, post.Bytes(salt)) {
				t.Fatalf("the blobs of %+v are not its bytes", post)
			}
		}
	}
}

func TestAMixHasSmallerPayloadsAndMoreSmallPosts(t *testing.T) {
	const seconds = 200
	var payloadBytes, largest, smalls int
	for _, post := range (Mix{Load: 7.5, LargestPayload: 4 << 20, SmallFactor: 4}).Harbor(1, 0, seconds*time.Second) {
		switch post.Class {
		case Payload:
			payloadBytes, largest = payloadBytes+post.Size, max(largest, post.Size)
		case Small:
			smalls++
		}
	}
	if math.Abs(float64(payloadBytes)/seconds/5e6-1) > 0.02 || largest > 4<<20 || math.Abs(float64(smalls)/seconds/300-1) > 0.02 {
		t.Errorf("%d bytes in payloads of up to %d, and %d small posts", payloadBytes, largest, smalls)
	}
}

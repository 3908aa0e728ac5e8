package bench

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// payloadTimeout is how long a payload may take beyond its blocks, to be saved and read back.
const payloadTimeout = time.Minute

// askAgainAfter is the pause after a 503.
const askAgainAfter = 50 * time.Millisecond

// PayloadSeries is the times that payloads of one size took, each alone on the chain.
type PayloadSeries struct {
	Size  int    `json:"size"`
	CutBy string `json:"cut_by"` // "node" or "client"
	// Ideal is an interval for each block that the pieces and the manifest would fill.
	Ideal Seconds   `json:"ideal"`
	Waits []Seconds `json:"waits"`
	Reads []Seconds `json:"reads"` // of the whole payload, at another node
	// Refusals counts the answers that said to ask again. The times include them.
	Refusals int `json:"refusals"`
}

func (s PayloadSeries) String() string {
	return fmt.Sprintf("%d MiB cut by the %-6s  blocks take %4.1f s  saved in %5.2f s  worst %+.2f s  slowest read %.2f s  asked again %d times",
		s.Size>>20, s.CutBy, s.Ideal, s.Waits, slices.Max(s.Waits)-s.Ideal, slices.Max(s.Reads), s.Refusals)
}

// Payloads posts count payloads of 1 and of 8 MiB in each of the two ways, one at a time and at
// each follower in turn, and reads each back at the next. A wrong answer ends the run, as does any error but a passing 503.
// If the site has writers, the one with the smallest share signs, and then only the client can cut.
func Payloads(ctx context.Context, site Site, count int, seed uint64) ([]PayloadSeries, error) {
	g, entries := site.Genesis, site.Followers()
	if len(entries) == 0 {
		entries = site.Validators()
	}
	cutters := []string{"node", "client"}
	if site.Writers != nil {
		cutters = []string{"client"}
	}
	var all []PayloadSeries
	random := rand.New(rand.NewPCG(seed, seed))
	for _, size := range []int{1 << 20, 8 << 20} {
		blocks := (size/chain.MaxBlobSize + g.MaxBlobs) / g.MaxBlobs
		for _, cutBy := range cutters {
			series := PayloadSeries{Size: size, CutBy: cutBy, Ideal: secondsOf(time.Duration(blocks) * g.BlockInterval.Duration)}
			for i := range count {
				// Without a pause each post would begin just after a commit, at the same phase of the chain's tick.
				sleep(ctx, time.Duration(random.Int64N(int64(g.BlockInterval.Duration))))
				if g.Pace == chain.Eager { // It saves up the schedule that a payload spends.
					sleep(ctx, series.Ideal.Duration())
				}
				if err := series.measure(ctx, site, entries[i%len(entries)].API, entries[(i+1)%len(entries)].API); err != nil {
					return all, fmt.Errorf("a payload of %d bytes, cut by the %s: %w", size, cutBy, err)
				}
			}
			all = append(all, series)
		}
	}
	return all, nil
}

func (s *PayloadSeries) measure(ctx context.Context, site Site, entry, other string) error {
	ctx, cancel := context.WithTimeout(ctx, s.Ideal.Duration()+payloadTimeout)
	defer cancel()
	name := traffic.Namespaces()[traffic.Sequencers-1]
	config := client.Config{Genesis: site.Genesis, Nodes: []string{entry}, Token: site.Token, PlainTokens: true}
	if key, ok := site.Writers[name]; ok {
		config.Key = &key
	}
	verifier, err := client.New(config)
	if err != nil {
		return err
	}
	post := client.Node{URL: entry, Token: site.Token}.PostPayload
	if s.CutBy == "client" {
		post = verifier.PostPayload
	}
	data := make([]byte, s.Size)
	crand.Read(data)

	began := time.Now()
	receipt, err := untilAvailable(ctx, &s.Refusals, func() (chain.PayloadReceipt, error) { return post(ctx, name, data) })
	if err != nil {
		return err
	}
	saved := time.Now()
	got, err := untilAvailable(ctx, &s.Refusals, func() ([]byte, error) { return client.Node{URL: other}.Payload(ctx, receipt.Commitment) })
	if err != nil {
		return err
	}
	s.Waits, s.Reads = append(s.Waits, secondsOf(saved.Sub(began))), append(s.Reads, secondsOf(time.Since(saved)))
	proved, err := verifier.GetPayload(ctx, receipt.Commitment)
	if err == nil && proved.Height == 0 { // The testimony was late.
		proved.PayloadReceipt, err = verifier.PayloadReceipt(ctx, receipt.Commitment)
	}
	if err == nil && (proved.PayloadReceipt != receipt || !bytes.Equal(proved.Data, data) || !bytes.Equal(got, data)) {
		err = fmt.Errorf("the chain does not bear out the receipt %+v, or other bytes came back", receipt)
	}
	return err
}

// untilAvailable repeats a request for as long as it gets 503, and counts those answers. A
// healthy node says that whenever it is a few heights behind, and a sequencer would ask again too.
func untilAvailable[T any](ctx context.Context, refusals *int, request func() (T, error)) (T, error) {
	for {
		answer, err := request()
		if !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
			return answer, err
		}
		*refusals++
		sleep(ctx, askAgainAfter)
	}
}

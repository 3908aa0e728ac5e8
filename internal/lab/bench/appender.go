package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

const (
	streamName chain.Namespace = "stream"
	// An appender keeps 64 MiB in flight, and so 64 records of this size.
	streamRecord = 1 << 20
	// takeovers is how often a standby takes over, each time from a primary that appends a small record every primaryPause.
	takeovers, primaryPause = 10, 100 * time.Millisecond
)

// AppenderResult is what one stream has done alone on a network.
type AppenderResult struct {
	Records int `json:"records"`
	// MBPerSecond is from the first append to the last receipt, so it counts the filling and the draining of the pipeline.
	MBPerSecond float64 `json:"mb_per_second"`
	// ReadLag is how long after the last receipt a verifying reader in another region had read and checked every record.
	ReadLag Seconds `json:"read_lag"`
	// Takeovers has, for each new client, the time from its first request to the receipt of its first record.
	Takeovers []Seconds `json:"takeovers"`
}

func (r AppenderResult) String() string {
	return fmt.Sprintf("One appender saved %d records of 1 MiB at %.1f MB/s. A reader had checked them %.2f s after the last receipt.\n"+
		"Standbys took over and saved a record in %.2f s, at worst %.2f s.", r.Records, r.MBPerSecond, r.ReadLag, r.Takeovers, slices.Max(r.Takeovers))
}

// Appender registers an ordered namespace, appends to it through package client for some time, and then has standbys take over at
// each follower in turn. A reader checks every byte. A wrong answer ends the run.
func Appender(ctx context.Context, site Site, length time.Duration) (result AppenderResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, length+3*payloadTimeout)
	defer cancel()
	writers, err := RegisterWriters(ctx, site, []traffic.Sender{{Namespace: streamName, Posts: 1, Size: streamRecord, Ordered: true}})
	if err != nil {
		return result, err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: maxReadsInFlight}
	defer transport.CloseIdleConnections()
	if site.Router != nil {
		transport.DialContext = site.Router.DialExposed
	}
	entries := site.Followers()
	if len(entries) == 0 {
		entries = site.Validators()
	}
	s := stream{salt: rand.Uint64(), interval: site.Genesis.BlockInterval.Duration, clientAt: func(first int) (*client.Client, error) {
		config := client.Config{Genesis: site.Genesis, Key: new(writers[streamName]), HTTP: &http.Client{Transport: transport}}
		for i := range min(clientNodes, len(entries)) {
			config.Nodes = append(config.Nodes, entries[(first+i)%len(entries)].API)
		}
		return client.New(config)
	}}
	primary, err := s.open(ctx, 0)
	if err == nil {
		err = s.saturate(ctx, primary, length, &result)
	}
	for i := 1; i <= takeovers && err == nil; i++ {
		var took time.Duration
		primary, took, err = s.takeOver(ctx, primary, i)
		result.Takeovers = append(result.Takeovers, secondsOf(took))
	}
	return result, err
}

type stream struct {
	salt     uint64
	interval time.Duration // of blocks
	clientAt func(entry int) (*client.Client, error)
}

func (s stream) open(ctx context.Context, entry int) (*client.Appender, error) {
	c, err := s.clientAt(entry)
	if err != nil {
		return nil, err
	}
	return c.OpenAppender(ctx, streamName)
}

func (s stream) bytesOf(number uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(chain.Sum(fmt.Append(nil, s.salt, number))).Read(data) // It cannot fail.
	return data
}

func (s stream) saturate(ctx context.Context, a *client.Appender, length time.Duration, result *AppenderResult) error {
	reader, err := s.clientAt(1)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	first, began, ended := a.Next(), time.Now(), time.Time{}
	acks := make(chan *client.Ack, 1<<20) // A slow reader must not hold the appender up.
	all.Go(func() error {
		defer close(acks)
		var last *client.Ack
		for last == nil || time.Since(began) < length && ctx.Err() == nil {
			last = a.Append(ctx, s.bytesOf(a.Next(), streamRecord))
			acks <- last
		}
		_, err := last.Wait(ctx)
		ended = time.Now()
		return err
	})
	all.Go(func() error {
		ack := <-acks
		for record, err := range reader.Records(ctx, streamName, first) {
			receipt, errAck := ack.Wait(ctx)
			if err := errors.Join(err, errAck); err != nil {
				return err
			} else if record.Number != ack.Number() || record.BlockHash != receipt.BlockHash || !bytes.Equal(record.Data, s.bytesOf(ack.Number(), streamRecord)) {
				return fmt.Errorf("record %d was saved as %+v, and is read as %+v or with other bytes", ack.Number(), receipt, record.RecordReceipt)
			}
			result.Records++
			if ack = <-acks; ack == nil {
				break
			}
		}
		return nil
	})
	err = all.Wait()
	result.MBPerSecond, result.ReadLag = float64(result.Records)*streamRecord/1e6/ended.Sub(began).Seconds(), secondsOf(time.Since(ended))
	return err
}

// takeOver has a new client fence a primary that is appending, and checks that the primary's receipts end where the standby begins.
func (s stream) takeOver(ctx context.Context, primary *client.Appender, entry int) (standby *client.Appender, took time.Duration, err error) {
	const size = 2 << 10
	defer primary.Close()
	acks := make(chan *client.Ack, 1<<16)
	go func() {
		defer close(acks)
		for sleep(ctx, primaryPause) {
			ack := primary.Append(ctx, s.bytesOf(primary.Next(), size))
			if acks <- ack; ack.Number() == 0 {
				return
			}
		}
	}()
	sleep(ctx, s.interval+rand.N(s.interval))
	began := time.Now()
	if standby, err = s.open(ctx, entry); err != nil {
		return nil, 0, err
	}
	next := standby.Next()
	if _, err = standby.Append(ctx, s.bytesOf(next, size+1)).Wait(ctx); err != nil {
		return nil, 0, err
	}
	took = time.Since(began)
	for ack := range acks {
		if _, err := ack.Wait(ctx); (err == nil) != (ack.Number() > 0 && ack.Number() < next) || err != nil && !errors.Is(err, client.ErrFenced) {
			return nil, 0, fmt.Errorf("the standby began at record %d, and the primary's record %d ended with: %v", next, ack.Number(), err)
		}
	}
	return standby, took, nil
}

package test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

var streamWriter = chaintest.Key("the writer of streams")

// withStreams has a network begin with ordered namespaces, and with blocks that suit many small posts.
func withStreams(names ...chain.Namespace) func(*devnet.Options) {
	return func(o *devnet.Options) {
		o.Pace, o.MaxBlobs, o.BlockBytes = chain.Eager, 256, 768<<10
		for _, name := range names {
			o.Registry = o.Registry.With(chain.Registration{Name: name, Writers: []chain.PublicKey{streamWriter.Public()}}).Ordering(name)
		}
	}
}

func writeStreamKey(t *testing.T, n *harness.Network) string {
	file := filepath.Join(t.TempDir(), "writer.key")
	n.Must(home.WriteKey(file, streamWriter))
	return file
}

// rivalEnv has a genesis file and some nodes, with commas between. It makes this program an appender, so that a test can kill and pause it.
const rivalEnv = "BARGE_TEST_APPENDER"

// outcome is a line of such an appender's log.
type outcome struct {
	Kind          string // opened, saved, fenced or failed
	Epoch, Number uint64
	Sum           [sha256.Size]byte
	Block, Error  string
}

// appendForEver takes the stream over a moment after each time that it is fenced.
func appendForEver(settings []string) error {
	genesis, err := home.ReadGenesis(settings[0])
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Genesis: genesis, Nodes: settings[1:], Key: &streamWriter})
	if err != nil {
		return err
	}
	ctx, log := context.Background(), json.NewEncoder(os.Stdout)
	for ; ; time.Sleep(time.Second + rand.N(time.Second)) {
		a, err := c.OpenAppender(ctx, "log")
		if err != nil {
			return err
		}
		epoch := uint64(a.Epoch())
		_ = log.Encode(outcome{Kind: "opened", Epoch: epoch, Number: a.Next()})
		type sent struct {
			*client.Ack
			sum [sha256.Size]byte
		}
		flight := make(chan sent, 32)
		go func() {
			defer close(flight)
			for ; ; time.Sleep(40 * time.Millisecond) {
				size := 1 << rand.N(12)
				if rand.N(8) == 0 {
					size = chain.MaxBlobSize + rand.N(chain.MaxBlobSize)
				}
				data := append(fmt.Appendf(nil, "%d %d ", epoch, a.Next()), harness.RandomBytes(size)...)
				ack := a.Append(ctx, data)
				if ack.Number() == 0 {
					return
				}
				flight <- sent{ack, sha256.Sum256(data)}
			}
		}()
		for s := range flight {
			receipt, err := s.Wait(ctx)
			o := outcome{Kind: "saved", Epoch: epoch, Number: s.Number(), Sum: s.sum, Block: receipt.BlockHash.String()}
			if errors.Is(err, client.ErrFenced) {
				o.Kind = "fenced"
			} else if err != nil {
				o.Kind, o.Error = "failed", err.Error()
			}
			_ = log.Encode(o)
		}
	}
}

func outcomesOf(t *testing.T, rivals ...*devnet.Process) (all []outcome) {
	for _, rival := range rivals {
		log, _ := os.ReadFile(rival.LogPath)
		for line := range strings.Lines(string(log)) {
			var o outcome
			if !strings.HasSuffix(line, "\n") {
				break
			} else if json.Unmarshal([]byte(line), &o) != nil || o.Kind == "failed" {
				t.Fatalf("%s says: %s", rival.Name, line)
			}
			all = append(all, o)
		}
	}
	return all
}

// streamed is an event of a stream of records. The check reads it with none of the product's code.
type streamed struct {
	Epoch, Number uint64
	Block         string `json:"block_hash"`
	Data          []byte
}

func readStream(ctx context.Context, url string, count uint64) (records []streamed, _ error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/namespaces/log/records?from=1", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Buffer(nil, 1<<20); uint64(len(records)) < count && lines.Scan(); {
		if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
			var r streamed
			if err := json.Unmarshal([]byte(data), &r); err != nil {
				return nil, err
			}
			records = append(records, r)
		}
	}
	if uint64(len(records)) < count {
		return nil, fmt.Errorf("%s after %d of %d records: %s %v", response.Status, len(records), count, lines.Text(), lines.Err())
	}
	return records, nil
}

// checkStream compares a whole stream with all that its appenders were told.
func checkStream(log []streamed, outcomes []outcome) error {
	for i, r := range log {
		if r.Number != uint64(i+1) || !strings.HasPrefix(string(r.Data), fmt.Sprintf("%d %d ", r.Epoch, r.Number)) {
			return fmt.Errorf("event %d is record %d of epoch %d, and begins with %.12q", i+1, r.Number, r.Epoch, r.Data)
		}
	}
	opened := map[uint64]bool{}
	for _, o := range outcomes {
		isThere := o.Number <= uint64(len(log)) && sha256.Sum256(log[o.Number-1].Data) == o.Sum
		switch {
		case o.Kind == "saved" && !(isThere && log[o.Number-1].Block == o.Block):
			return fmt.Errorf("record %d of epoch %d was confirmed in block %s, and is not there", o.Number, o.Epoch, o.Block)
		case o.Kind == "fenced" && isThere:
			return fmt.Errorf("record %d of epoch %d was fenced, and is there", o.Number, o.Epoch)
		case o.Kind == "opened" && opened[o.Epoch]:
			return fmt.Errorf("epoch %d was opened twice", o.Epoch)
		case o.Kind == "opened" && slices.ContainsFunc(log, func(r streamed) bool { return (r.Number < o.Number) != (r.Epoch < o.Epoch) }):
			return fmt.Errorf("epoch %d was to begin at record %d, and does not", o.Epoch, o.Number)
		}
		opened[o.Epoch] = opened[o.Epoch] || o.Kind == "opened"
	}
	return nil
}

func TestTwoAppendersRaceForAStreamThroughFaults(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, withStreams("log"), func(o *devnet.Options) { o.Proxied = true })
	proxy := n.Proxy("proxy", devnet.Fleet{n.Followers[0], n.Followers[1], n.Validators[3]}, "--namespace", "log")
	n.Start(proxy)
	load := n.Load(n.All...)
	var rivals devnet.Fleet
	for i, name := range []string{"primary", "standby"} {
		rival := harness.Program(t, name, os.Args[0])
		rival.Env = []string{rivalEnv + "=" + strings.Join([]string{n.GenesisFile(), n.Followers[i].API, n.Validators[i].API, n.Followers[1-i].API}, ",")}
		rivals = append(rivals, rival)
	}
	n.Must(rivals.Start())

	// progress waits until records that are appended from now on are saved, and returns the index of their appender.
	progress := func() (busy int) {
		t.Helper()
		isSaved := func(o outcome) bool { return o.Kind == "saved" }
		before := []int{len(outcomesOf(t, rivals[0])), len(outcomesOf(t, rivals[1]))}
		n.Eventually("more records are saved", func() error {
			for busy = range rivals {
				if fresh := outcomesOf(t, rivals[busy])[before[busy]:]; len(fresh) > 8 && isSaved(fresh[len(fresh)-1]) {
					return nil
				}
			}
			return errors.New("too few are")
		})
		return busy
	}
	kill := func(p *devnet.Process) func() { n.Kill(p); return func() { n.Must(p.Start()) } }
	pause := func(p *devnet.Process) func() { p.Pause(); return p.Resume }
	cutOff := func(p *devnet.Process) func() {
		var others []string
		for _, other := range harness.Without(n.All, p) {
			others = append(others, other.Name)
		}
		n.Links.Partition([]string{p.Name}, others)
		return n.Links.Heal
	}
	for i, fault := range []func(*devnet.Process) func(){kill, pause, cutOff} {
		for _, target := range []string{"appender", "node", "proposer"} {
			busy := progress()
			victim := map[string]*devnet.Process{"appender": rivals[busy], "node": n.Followers[busy], "proposer": n.All.Get(n.Status(n.Validators[i]).Proposer)}[target]
			if target == "appender" && i == 2 { // The emulator does not carry its links. The proxy has a turn instead.
				kill(proxy)()
				continue
			}
			t.Logf("fault %d hits %s", i, victim.Name)
			undo := fault(victim)
			progress()
			progress()
			undo()
			n.WaitReady(n.All...)
		}
	}
	progress()
	n.Kill(rivals...)
	load.Stop()

	// A last opening ends all that is in flight.
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{n.Followers[0].API}, Key: &streamWriter})
	n.Must(err)
	end, err := c.OpenEpoch(n.Context(), "log")
	n.Must(err)
	outcomes, counts := append(outcomesOf(t, rivals...), outcome{Kind: "opened", Epoch: uint64(end.Epoch), Number: end.Next}), map[string]int{}
	n.WaitReady(proxy)
	for _, host := range append(slices.Clone(n.All), proxy) {
		var log []streamed
		n.Eventually(host.Name+" gives the stream", func() (err error) { log, err = readStream(n.Context(), host.API, end.Next-1); return err })
		if err := checkStream(log, outcomes); err != nil {
			t.Errorf("at %s, %v", host.Name, err)
		}
		counts["large"] = len(slices.DeleteFunc(log, func(r streamed) bool { return len(r.Data) <= chain.MaxBlobSize }))
	}
	for _, o := range outcomes {
		counts[o.Kind]++
	}
	if t.Log(counts); counts["opened"] < 5 || counts["fenced"] == 0 || counts["large"] == 0 {
		t.Errorf("the appenders have not raced: %v", counts)
	}
}

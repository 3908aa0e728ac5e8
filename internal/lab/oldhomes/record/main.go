// Command record runs an earlier release, and packs what it wrote for package oldhomes. It takes about four minutes.
//
//	git worktree add /tmp/old b930fe78 && go -C /tmp/old build ./cmd/barge
//	go run ./internal/lab/oldhomes/record -barge /tmp/old/barge -stop locked -out internal/lab/oldhomes/testdata/b930fe78
package main

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/wal"
)

var (
	barge    = flag.String("barge", "", "the earlier release's binary")
	stop     = flag.String("stop", string(oldhomes.Locked), "locked or alone")
	state    = flag.String("state", "", "one of oldhomes.States, in place of -stop")
	out      = flag.String("out", "", "how the paths of the two files begin")
	basePort = flag.Int("base-port", 7000, "the first of 24 ports, a multiple of 100")
)

func main() {
	// Marks that stayed on this machine would link the runs of the tests, whose homes would then look put back.
	memory := must(os.MkdirTemp("/dev/shm", "barge-record-"))
	defer os.RemoveAll(memory)
	check(os.Setenv("RUNTIME_DIRECTORY", memory))
	if flag.Parse(); *state != "" {
		recordState(oldhomes.State(*state))
		return
	}
	n := newNetwork()
	defer os.RemoveAll(n.dir)
	defer n.signal(syscall.SIGKILL, running...)
	n.start()

	var r oldhomes.Record
	early := n.postEveryKind(&r, "early")
	writer := strings.TrimSpace(n.run("namespace", "keygen", "writer.key"))
	check(os.Setenv("BARGE_GENESIS", "genesis.json")) // Later releases want it with the operator's key.
	n.run("namespace", "set", oldhomes.Registered, "--writer", writer, "--share", "0.5", "--operator-key", "operator.key", "--node", api(0))
	await(func() bool { return must(early[0].Ask(api(0))).Status == 410 })
	time.Sleep(25 * time.Second) // They are kept for a grace.

	log.Print("restarting")
	n.signal(syscall.SIGTERM, running...)
	time.Sleep(5 * time.Second)
	n.start()
	late := n.postEveryKind(&r, "late")
	time.Sleep(2 * time.Second)
	for _, question := range slices.Concat(early, late, []oldhomes.Answer{{Path: "/v1/blocks/1"}}) {
		r.Answers = append(r.Answers, must(question.Ask(api(1))))
		r.ArchiveAnswers = append(r.ArchiveAnswers, must(question.Ask(api(archive))))
	}

	n.stopLocked(&r)
	check(os.WriteFile(filepath.Join(n.dir, oldhomes.RecordFile), must(json.Marshal(r)), 0o644))
	// This file is a megabyte of noise, which a node makes again.
	check(os.RemoveAll(filepath.Join(n.dir, names[archive], "data", "store", "spare")))
	apart := must(os.MkdirTemp("", "barge-record-"))
	defer os.RemoveAll(apart)
	check(os.Rename(filepath.Join(n.dir, names[archive]), filepath.Join(apart, names[archive])))
	pack(n.dir, *out+"-"+*stop+".tar.zst")
	pack(apart, *out+"-"+*stop+"-archive.tar.zst")
}

func pack(dir, path string) {
	var packed bytes.Buffer
	compressor := must(zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20)))
	files := tar.NewWriter(compressor)
	check(files.AddFS(os.DirFS(dir)))
	check(files.Close())
	check(compressor.Close())
	check(os.WriteFile(path, packed.Bytes(), 0o644))
}

// postEveryKind posts a blob, a payload and a batch of each rollup's kind. It returns the requests that read them.
func (n *network) postEveryKind(r *oldhomes.Record, when string) []oldhomes.Answer {
	const namespace = "/v1/namespaces/" + oldhomes.Namespace
	r.Blob, r.Payload = []byte("a blob, "+when), bytes.Repeat([]byte("a payload, "+when), 10_000)
	var blob, payload chain.Receipt
	check(json.Unmarshal(post(namespace+"/blobs", r.Blob), &blob))
	check(json.Unmarshal(post(namespace+"/payloads", r.Payload), &payload))
	r.PayloadCommitment = payload.Commitment
	pointer := post("/altda/"+oldhomes.Namespace+"/put", []byte("a frame, "+when))
	questions := []oldhomes.Answer{
		{Path: fmt.Sprint("/v1/blobs/", blob.Commitment)},
		{Path: fmt.Sprint("/v1/blobs/", blob.Commitment, "/receipt")},
		{Path: fmt.Sprint("/v1/blocks/", blob.Height)},
		{Path: fmt.Sprint("/v1/blocks/", blob.Height, "/blobs/", blob.Index)},
		{Path: fmt.Sprint("/v1/payloads/", payload.Commitment)},
		{Path: fmt.Sprint("/v1/payloads/", payload.Commitment, "/receipt")},
		{Path: fmt.Sprintf("/altda/%s/get/0x%x", oldhomes.Namespace, pointer)},
	}
	if when == "early" { // Nitro's refusals have the status 200, and words that may change.
		return questions
	}
	const nitro, call = "/nitro/" + oldhomes.Namespace, `{"jsonrpc":"2.0","id":1,"method":"daprovider_%s","params":[%s]}`
	var stored struct{ Result map[string]string }
	check(json.Unmarshal(must(oldhomes.Answer{Path: nitro, Request: fmt.Sprintf(call, "store", `"0x0123456789","0x0"`)}.Ask(api(0))).Body, &stored))
	message := strings.Repeat("00", 40) + stored.Result["serialized-da-cert"][len("0x"):]
	return append(questions, oldhomes.Answer{Path: nitro, Request: fmt.Sprintf(call, "recoverPayload", fmt.Sprintf(`"0x1","0x%064d","0x%s"`, 0, message))})
}

// stopLocked slows the links, so that there is time between the precommits and the commit, and kills the nodes then.
func (n *network) stopLocked(r *oldhomes.Record) {
	n.delay.Store(int64(150 * time.Millisecond))
	var receipt chan oldhomes.Answer
	for attempt := 0; r.LastHeight == 0; attempt++ {
		time.Sleep(3 * time.Second)
		r.LastBlob, receipt = fmt.Append(nil, "the locked blob ", attempt), make(chan oldhomes.Answer, 1)
		go func(request string, receipt chan<- oldhomes.Answer) {
			answer, _ := oldhomes.Answer{Path: "/v1/namespaces/" + oldhomes.Namespace + "/blobs", Request: request}.Ask(api(0))
			receipt <- answer
		}(string(r.LastBlob), receipt)
		await(func() bool {
			return len(slices.DeleteFunc(slices.Clone(running[:archive]), func(v int) bool { return !n.hasLocked(v, chain.Sum(r.LastBlob)) })) >= 3
		})
		n.gate.Lock()
		time.Sleep(300 * time.Millisecond)
		if tip := height(0); len(receipt) == 0 && !slices.ContainsFunc(running, func(node int) bool { return height(node) != tip }) {
			r.LastHeight = tip + 1
			n.signal(syscall.SIGSTOP, running[1:]...)
		} else {
			n.gate.Unlock()
		}
	}
	if oldhomes.Stop(*stop) == oldhomes.Alone {
		n.gate.Unlock()
		var saved chain.Receipt
		answer := <-receipt
		check(json.Unmarshal(answer.Body, &saved))
		answer.Path, answer.Request, answer.Status = fmt.Sprint("/v1/blobs/", saved.Commitment, "/receipt"), "", 200
		r.Answers, r.ArchiveAnswers = append(r.Answers, answer), append(r.ArchiveAnswers, answer)
	}
	n.signal(syscall.SIGKILL, running...)
	for _, node := range running {
		c := n.command("verify", "--home", names[node])
		said, err := c.Output()
		if log.Print(string(said)); c.ProcessState.ExitCode() != 5 { // That is no damage: the made-up past has no attestations.
			check(err)
		}
	}
	log.Print("the last height is ", r.LastHeight)
}

func height(node int) uint64 {
	var status struct{ Height uint64 }
	check(json.Unmarshal(must(oldhomes.Answer{Path: "/v1/status"}.Ask(api(node))).Body, &status))
	return status.Height
}

// hasLocked looks for an entry of a validator's signing log that has a polka for a blob.
func (n *network) hasLocked(validator int, commitment chain.Hash) bool {
	const kindLock, headSize = 2, 5
	frames, _ := wal.Read(vfs.Default, filepath.Join(n.dir, names[validator], "data", "signing.log")) // It may be in the middle of a write.
	for _, frame := range frames {
		for len(frame) > 0 {
			entry := frame[:headSize+binary.BigEndian.Uint32(frame[1:])]
			if frame = frame[len(entry):]; entry[0] == kindLock && bytes.Contains(entry, commitment[:]) {
				return true
			}
		}
	}
	return false
}

func await(done func() bool) {
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			panic("gave up waiting")
		}
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

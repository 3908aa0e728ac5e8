package signer

import (
	"bytes"
	"compress/flate"
	"crypto/rand"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/wal"
)

func observedVotes(count int) (entries []entry) {
	for signer := range count {
		vote := &chain.Statement{Position: chain.Position{Height: 1000, Step: chain.Prevote}, Digest: chain.Sum(nil), Signer: signer}
		rand.Read(vote.Signature[:])
		entries = append(entries, entry{observed: vote})
	}
	return entries
}

func TestObservedVotesTakeLittleMoreThanTheirSignatures(t *testing.T) {
	entries := observedVotes(120)
	frame := packFrame(entries)
	if each := len(frame) / len(entries); each > 65 {
		t.Errorf("a vote takes %d bytes", each)
	}
	if got, err := unpackFrame(frame); err != nil || !reflect.DeepEqual(got, entries) {
		t.Errorf("the votes have changed: %v", err)
	}
	if _, err := unpackFrame(frame[:len(frame)-1]); err == nil {
		t.Error("a frame that was cut short is accepted")
	}
}

func TestVotesInTheLocksPolkaAreNotWrittenTwice(t *testing.T) {
	n := chaintest.New(30)
	h := n.Header(n.Anchor(), "")
	polka := chain.Proof{Header: h, Certificate: n.Certificate(h, 0, chain.Prevote)}
	votes := polka.Certificate.Votes()[1:]
	votes[0].Signature[0]++
	votes[1].Digest[0]++
	votes[2].Era++
	votes[3].Step, votes[3].Index = chain.Part, 300
	entries, unseen := []entry{{lock: lockOn(polka)}}, map[chain.Statement]bool{}
	for _, vote := range votes {
		entries, unseen[vote] = append(entries, entry{observed: &vote}), true
	}
	frame := packFrame(entries)
	if most := len(encodeFrame(entries[:6])); len(frame) > most {
		t.Errorf("it takes %d bytes, and the lock with five votes %d", len(frame), most)
	}
	got, err := unpackFrame(frame)
	if err != nil || len(got) != len(entries) || got[0].lock.Digest != h.Hash() {
		t.Fatalf("%d entries of %d have come back: %v", len(got), len(entries), err)
	}
	for _, e := range got[1:] {
		delete(unseen, *e.observed)
	}
	if len(unseen) > 0 {
		t.Errorf("%d votes have changed", len(unseen))
	}
}

func TestPaddedFramesShareNoPage(t *testing.T) {
	log, _, _ := wal.Open(vfs.NewMem(), "log")
	for _, count := range []int{40, 40, 100, 120} {
		entries := observedVotes(count)
		frame := padFrame(packFrame(entries), log.Size())
		if err := log.Append(frame); err != nil || log.Size()%4096 != 0 {
			t.Fatalf("%d votes end at %d: %v", count, log.Size(), err)
		}
		if got, err := unpackFrame(frame); err != nil || !reflect.DeepEqual(got, entries) {
			t.Errorf("the votes have changed: %v", err)
		}
	}
	if small := packFrame(observedVotes(4)); len(padFrame(small, log.Size())) > len(small) {
		t.Error("a small frame gets a page of its own")
	}
}

func TestACompressedFrameOfAnEarlierBuildIsRead(t *testing.T) {
	entries, frame := observedVotes(120), bytes.NewBuffer([]byte{0x80})
	w, _ := flate.NewWriter(frame, flate.BestSpeed)
	w.Write(encodeFrame(entries))
	w.Close()
	if got, err := unpackFrame(frame.Bytes()); err != nil || !reflect.DeepEqual(got, entries) {
		t.Errorf("the votes have changed: %v", err)
	}
	if _, err := unpackFrame(frame.Bytes()[:frame.Len()-1]); err == nil {
		t.Error("a frame that was cut short is accepted")
	}
}

package signer

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// packFrame is [encodeFrame] for the log, which is mostly observed votes. Those that differ only in their signers are
// written as one certificate, and those that the frame's lock has in its polka only by their signers.
// They go last, since a [Memory] is the same in whatever order it is filled.
func packFrame(entries []entry) []byte {
	var others []entry
	var groups []*chain.Certificate
	var shown chain.Set
	polka := polkaIn(entries)
	for _, e := range entries {
		switch s := e.observed; {
		case s == nil:
			others = append(others, e)
		case polka[s.Signer] == *s:
			shown.Add(s.Signer)
		default:
			groups = addToGroup(groups, s)
		}
	}
	frame := encodeFrame(others)
	for _, group := range groups {
		frame = appendEntry(frame, kindGroup, group.Append(nil))
	}
	if shown != nil {
		frame = appendEntry(frame, kindShown, shown)
	}
	return frame
}

// polkaIn returns the votes of the first lock among some entries that has a polka, by their signers.
func polkaIn(entries []entry) map[int]chain.Statement {
	i := slices.IndexFunc(entries, func(e entry) bool { return e.lock != nil && e.lock.Polka != nil })
	if i < 0 {
		return nil
	}
	polka := entries[i].lock.Polka.Certificate
	votes := make(map[int]chain.Statement, len(polka.Signatures))
	for _, vote := range polka.Votes() {
		votes[vote.Signer] = vote
	}
	return votes
}

func addToGroup(groups []*chain.Certificate, s *chain.Statement) []*chain.Certificate {
	i := slices.IndexFunc(groups, func(c *chain.Certificate) bool {
		return c.Position == s.Position && c.Era == s.Era && c.Digest == s.Digest && !c.Signers.Has(s.Signer)
	})
	if i < 0 {
		i, groups = len(groups), append(groups, &chain.Certificate{Position: s.Position, Era: s.Era, Digest: s.Digest})
	}
	groups[i].Add(s.Signer, s.Signature)
	return groups
}

// unpackEntry adds what an entry of any kind stands for to those before it in its frame.
func unpackEntry(entries []entry, kind byte, body []byte) ([]entry, error) {
	switch kind {
	case kindPadding:
	case kindGroup:
		group, err := chain.DecodeCertificate(body)
		if err != nil {
			return nil, err
		}
		for _, s := range group.Votes() {
			entries = append(entries, entry{observed: &s})
		}
	case kindShown:
		polka := polkaIn(entries)
		for signer := range chain.Set(body).All() {
			s, ok := polka[signer]
			if !ok {
				return nil, errEntry
			}
			entries = append(entries, entry{observed: &s})
		}
	default:
		return plainEntry(entries, kind, body)
	}
	return entries, nil
}

func unpackFrame(frame []byte) ([]entry, error) {
	frame, err := inflate(frame)
	if err != nil {
		return nil, err
	}
	return readEntries(frame, unpackEntry)
}

// padFrame has a frame end with its page of a log of some size, unless another like it would still fit there.
// The kernel writes whole pages, so a frame that begins within one has it written twice.
func padFrame(frame []byte, logSize int64) []byte {
	if room := wal.RoomAfter(logSize, frame); room >= entryHead && room < len(frame) {
		return appendEntry(frame, kindPadding, make([]byte, room-entryHead))
	}
	return frame
}

package indexdb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A topic is something that blocks are looked up by. For each block that has it, the index holds a hint, with the index of
// the last such blob. A hint is never believed without the traces, so a short hash is enough, and a stray hint is harmless.
type Topic struct {
	Tag  byte
	hash uint64
}

func CommitmentTopic(t chain.Trace) Topic { return Topic{TagCommitment, binary.BigEndian.Uint64(t[:])} }

func NamespaceTopic(t chain.Trace) Topic {
	return Topic{TagNamespace, binary.BigEndian.Uint64(t[chain.TraceKeySize:])}
}

func PostTopic(t chain.Trace) Topic {
	return Topic{TagPost, CommitmentTopic(t).hash ^ NamespaceTopic(t).hash}
}

func (t Topic) Hint(height uint64) []byte {
	return binary.BigEndian.AppendUint64(Key(t.Tag, t.hash), t.order(height))
}

// order sorts a namespace oldest first and the rest newest first. It is its own inverse.
func (t Topic) order(height uint64) uint64 {
	if t.Tag == TagNamespace {
		return height
	}
	return ^height
}

type hint struct {
	Topic
	index int
}

// HintsOf returns each hint of a block once. They are in the order of their keys, in which the index takes them fastest.
func HintsOf(b *chain.Brief, traces []chain.Trace) []hint {
	hints := make([]hint, 0, 2*len(traces)+1)
	for i, t := range traces {
		post := PostTopic(t)
		if b.Version == 0 {
			post = PostTopic9(b.Blobs[i])
		}
		if hints = append(hints, hint{CommitmentTopic(t), i}, hint{post, i}); i == 0 || NamespaceTopic(t) != NamespaceTopic(traces[i-1]) {
			hints = append(hints, hint{NamespaceTopic(t), i})
		}
	}
	slices.SortFunc(hints, func(a, b hint) int {
		return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.hash, b.hash), cmp.Compare(b.index, a.index))
	})
	return slices.CompactFunc(hints, func(a, b hint) bool { return a.Topic == b.Topic })
}

// NoIndex stands for a hint that names none, or for all the blobs of a block.
const NoIndex = -1

// Hints visits the heights and indexes hinted for a topic, in its order, for as long as visit asks for more.
func (x *Index) Hints(t Topic, from uint64, visit func(height uint64, index int) (more bool, err error)) error {
	iter, err := x.DB.NewIter(nil)
	if err != nil {
		return x.Explain(err)
	}
	for more := iter.SeekPrefixGE(t.Hint(from)); more; more = more && iter.Next() {
		index := NoIndex
		if n, size := binary.Uvarint(iter.Value()); size > 0 && n < chain.MaxBlobsPerBlock {
			index = int(n)
		}
		if more, err = visit(t.order(binary.BigEndian.Uint64(iter.Key()[PrefixSize:])), index); err != nil {
			return errors.Join(err, iter.Close())
		}
	}
	return x.Explain(iter.Close())
}

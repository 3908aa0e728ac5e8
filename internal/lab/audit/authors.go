package audit

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Authored is a post that the holder of a key has signed, whether or not it was ever sent. Blocks keep no signatures,
// so a record that has one of these for a namespace must have every post that the namespace's writers sign.
type Authored struct {
	Author chain.PublicKey
	Blobs  []chain.BlobRef
	Time   time.Duration
}

func (o Authored) addTo(c *Checker) { c.authored = append(c.authored, o) }

// authorship checks that a closed commons takes nothing, and that each blob
// in a registered namespace has a writer's signature, valid then and not used before.
func (j *judge) authorship() {
	signatures, watched := map[chain.BlobRef][]Authored{}, map[chain.Namespace]bool{}
	for _, post := range j.authored {
		for _, ref := range post.Blobs {
			signatures[ref], watched[ref.Namespace] = append(signatures[ref], post), true
		}
	}
	last := map[chain.BlobRef]*chain.Header{}
	for _, e := range j.ledger.ordered {
		if e.header == nil {
			continue
		}
		registry, known := j.registryAt(e.height)
		for _, ref := range e.header.Blobs {
			before := last[ref]
			if last[ref] = e.header; !known || ref.IsDocument() {
				continue
			}
			switch registration, registered := registry.Lookup(ref.Namespace); {
			case !registered:
				if !j.holds(Authorship, registry.Commons.IsOpen()) {
					j.breach(Authorship, "block %d has blob %s in %s, although the commons is closed", e.height, ref.Commitment, ref.Namespace)
				}
			case watched[ref.Namespace]:
				allows := func(post Authored) bool {
					unused := before == nil || post.Time-before.Elapsed >= j.genesis.CharterAt(before.Height).RetryWindow()
					age := e.header.Elapsed - post.Time
					return slices.Contains(registration.Writers, post.Author) && unused && age >= 0 && age <= j.genesis.PostLifetime()
				}
				if !j.holds(Authorship, slices.ContainsFunc(signatures[ref], allows)) {
					j.breach(Authorship, "block %d has blob %s in %s, and none of the %d signatures for it is a writer's, valid and unused",
						e.height, ref.Commitment, ref.Namespace, len(signatures[ref]))
				}
			}
		}
	}
}

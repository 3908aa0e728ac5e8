package chain

import (
	"errors"
	"slices"
)

// Checkpoint is all that a verifier must keep of the charters, so that no retired quorum can take it back.
type Checkpoint struct {
	Genesis Hash
	Links   []Link  // of each charter after the first
	Commits []Proof // any [Genesis.Beginning] and [Genesis.LastExpiry]
}

// Checkpoint returns what g knows now.
func (g *Genesis) Checkpoint() Checkpoint {
	c := Checkpoint{Genesis: g.hash}
	for _, commit := range []Proof{g.Beginning().Proof(), g.LastExpiry().Proof()} {
		if commit.Header != nil {
			c.Commits = append(c.Commits, commit)
		}
	}
	c.Links = g.Links() // last, so that they cover the commits
	return c
}

// Recall adds to g's history what follows from it in a checkpoint. It passes over what an order has given up.
func (g *Genesis) Recall(c Checkpoint) (err error) {
	if c.Genesis != g.hash {
		return errors.New("the checkpoint is of another chain")
	}
	for i := 0; i < len(c.Links) && err == nil; i++ {
		_, err = g.Learn(c.Links[i])
	}
	for i := 0; i < len(c.Commits) && err == nil; i++ {
		_, err = g.CertifyCommit(c.Commits[i])
	}
	if errors.Is(err, ErrUnknownCharter) {
		return nil
	}
	return err
}

// Append adds c's encoding to b:
//
//	genesis hash 32 | links u64 | commits u64 | (length u32 | link)... | (length u32 | brief proof)...
func (c Checkpoint) Append(b []byte) []byte {
	b = appendInt64s(append(b, c.Genesis[:]...), int64(len(c.Links)), int64(len(c.Commits)))
	for _, link := range c.Links {
		b = appendParts(b, link.Append(nil))
	}
	for _, commit := range c.Commits {
		b = appendParts(b, commit.AppendBrief(nil))
	}
	return b
}

// DecodeCheckpoint is the inverse of [Checkpoint.Append]. The result does not refer to data.
// If the error wraps [ErrNewerVersion], it still has the links that this release can read, of which the last names the release needed.
func DecodeCheckpoint(data []byte) (Checkpoint, error) {
	var newer error
	c, err := decode(data, "checkpoint", func(r *reader) Checkpoint {
		genesis, links, commits := r.hash(), r.uint64(), r.uint64()
		r.require(max(links, commits) <= uint64(len(r.rest)))
		return Checkpoint{genesis, readParts(r, int(links), unlessNewer(DecodeLink, &newer)), readParts(r, int(commits), unlessNewer(DecodeBriefProof, &newer))}
	})
	if err != nil || newer == nil {
		return c, err
	}
	return Checkpoint{Genesis: c.Genesis, Links: slices.DeleteFunc(c.Links, func(l Link) bool { return l.Header == nil })}, newer
}

// unlessNewer has a decoder give the zero value for what is of a later version, and note that.
func unlessNewer[T any](decode func([]byte) (T, error), newer *error) func([]byte) (T, error) {
	return func(data []byte) (T, error) {
		value, err := decode(data)
		if errors.Is(err, ErrNewerVersion) {
			*newer, err = err, nil
		}
		return value, err
	}
}

package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/barge-chain/barge/chain/bls"
)

// BLS returns the key with which the holder of a voting key attests. It follows from the same
// seed, so the two are made, backed up, moved to a signer, rotated and erased as one.
func (k PrivateKey) BLS() bls.SecretKey { return bls.NewSecretKey(k.Seed()) }

// Attests reports whether a quorum has BLS keys. A chain from before attestations has none until that many have rotated their keys.
func (ch *Charter) Attests() bool {
	var power uint64
	for _, v := range ch.Validators {
		if v.hasBLSKey() {
			power += v.Power
		}
	}
	return ch.IsQuorum(power)
}

// HasHandover reports whether the charter before ch attests, and so can hand a contract over to ch.
func (ch *Charter) HasHandover() bool { return ch.previous != nil && ch.previous.Attests() }

// HandoverAt returns the charter whose hand-over is the attestation of a height, since that block announces it. It is nil for most.
func (g *Genesis) HandoverAt(height uint64) *Charter {
	if ch := g.CharterAt(height + CharterDelay); ch.From == height+CharterDelay && ch.HasHandover() {
		return ch
	}
	return nil
}

// checkAttestsOn keeps the hand-overs unbroken, once they have begun.
func (ch *Charter) checkAttestsOn() error {
	old := ch.previous
	if !old.Attests() {
		return nil
	}
	for _, v := range ch.Validators {
		if i := old.IndexOfVoter(v.VotingKey); !v.hasBLSKey() && (i < 0 || old.Validators[i].hasBLSKey()) {
			return fmt.Errorf("%s needs a BLS key, since the chain has attestations: make its keys with this release", v.Name)
		}
	}
	if !ch.Attests() {
		return errors.New("the members with BLS keys must stay a quorum: have the others rotate their keys first")
	}
	return nil
}

// CheckPossession checks the proof of each BLS key in the genesis. That takes over a millisecond for each, so it is done where
// a genesis is made, joined or given to a contract, and not whenever one is read. Validators check the keys of later charters.
func (g *Genesis) CheckPossession() error {
	for _, v := range g.Validators {
		if v.BLSKey.IsZero() {
			continue
		}
		if err := v.BLSKey.CheckProof(nil, v.BLSProof); err != nil {
			return fmt.Errorf("the validator %s: %w", v.Name, err)
		}
	}
	return nil
}

// checkReadyProof remembers a true proof, since each is judged again in every note and announcement that has it.
func (g *Genesis) checkReadyProof(r Readiness) error {
	if !r.Member.hasBLSKey() {
		return nil
	}
	_, err := g.history.proofs.get(r, func(r Readiness) (struct{}, error) {
		return struct{}{}, r.Member.BLSKey.CheckProof(g.signedBytes(ReadyPurpose, r.Claim()), r.ByBLSKey)
	})
	return err
}

// roll is what attestations need of a charter. It is made when it is first needed, since each key takes 80 µs.
type roll struct {
	once sync.Once
	keys []*bls.Key // nil for a member that has none
	hash Hash
}

func (ch *Charter) expanded() *roll {
	r := ch.roll
	r.once.Do(func() {
		for _, v := range ch.Validators {
			key, _ := v.BLSKey.Expand()
			r.keys = append(r.keys, key)
		}
		r.hash = Sum(ch.encodeRoll(r.keys))
	})
	return r
}

// AttestingKey returns a validator's BLS key, or nil if there is no such key.
func (ch *Charter) AttestingKey(validator int) *bls.Key {
	if validator < 0 || validator >= len(ch.Validators) {
		return nil
	}
	return ch.expanded().keys[validator]
}

// Roll returns all that a contract needs of a charter. Attestations name a charter by the SHA-256 of this:
//
//	number u64 | from u64 | id 32 | operator 32 | for each member: BLS key 96, or zeros | power u64
func (ch *Charter) Roll() []byte { return ch.encodeRoll(ch.expanded().keys) }

func (ch *Charter) encodeRoll(keys []*bls.Key) []byte {
	b := append(append(appendInt64s(nil, int64(ch.Number), int64(ch.From)), ch.ID[:]...), ch.Operator[:]...)
	for i, v := range ch.Validators {
		b = binary.BigEndian.AppendUint64(keys[i].AppendPoint(b), v.Power)
	}
	return b
}

// ContractStart returns the argument of the constructor of contracts/BargeVerifier.sol, for a verifier that begins under ch, in an era and at a height.
func (ch *Charter) ContractStart(era Era, firstHeight uint64) []byte {
	genesis := ch.Genesis.Hash()
	var announcedIn Era
	var announcement Hash
	if ch.Number > 0 {
		announcedIn, announcement = ch.link.Certificate.Era, ch.link.Header.Hash()
	}
	b := append(appendInt64s(genesis[:], int64(era), int64(firstHeight)), ch.Roll()...)
	return appendInt64s(append(appendInt64s(b, int64(announcedIn)), announcement[:]...), int64(ch.Retention.Seconds()))
}

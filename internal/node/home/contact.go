package home

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// ContactFile is the public half of a home, by which a genesis, a ticket or a charter names it.
const ContactFile = "contact.json"

// Candidate is what a [ContactFile] holds.
type Candidate struct {
	Contact
	// VotingKey is zero if the network key votes too.
	VotingKey chain.PublicKey `json:"voting_key,omitzero"`

	// bare has the keys that the file gave in bare hex, as a key's file does too.
	bare [2]chain.PublicKey
}

// UnmarshalJSON is needed because that of [Contact] would skip the voting key.
func (c *Candidate) UnmarshalJSON(data []byte) error {
	var texts struct {
		Key    string `json:"key"`
		Voting string `json:"voting_key"`
	}
	err := cmp.Or(json.Unmarshal(data, &c.Contact), json.Unmarshal(data, &texts), json.Unmarshal(data, &struct {
		Key *chain.PublicKey `json:"voting_key"`
	}{&c.VotingKey}))
	for i, text := range []string{texts.Key, texts.Voting} {
		if key, isBare, _ := chain.ParsePublicKey([]byte(text)); isBare {
			c.bare[i] = key
		}
	}
	return err
}

// Voter returns the key with which it would vote.
func (c Candidate) Voter() chain.PublicKey { return cmp.Or(c.VotingKey, c.Key) }

// CheckNoSecret refuses a contact in which a key's file was pasted for the public key, before a genesis, a charter or a ticket publishes it.
// Only the BLS key tells the two apart. So a contact without one may give a key in bare hex only if that is known to be public.
func (c Candidate) CheckNoSecret(known ...chain.PublicKey) error {
	for _, key := range []chain.PublicKey{c.Key, c.Voter()} {
		asPrivate := chain.NewPrivateKey(key)
		if key != (chain.PublicKey{}) && !key.HasPrivateKey() || asPrivate.BLS().Public() == c.BLSKey {
			return errors.New("its key is not one that 'barge keygen' makes, and may be a private one: use the contact.json as that wrote it")
		} else if c.BLSKey.IsZero() && key != (chain.PublicKey{}) && slices.Contains(c.bare[:], key) && !slices.Contains(known, key) {
			return errors.New("it has no bls_key, and its key is in bare hex and may be a private one: put in the key that begins with bargepub_, as 'barge namespace key node.key' prints it")
		}
	}
	return nil
}

// RenewContact puts a validator's present keys in its [ContactFile], so that it can be proposed again after it has left.
// With a signer that is the signer's file, since only the voting key can prove its BLS key.
func (h *Home) RenewContact() error {
	charter, path := h.Charter(), h.Dir.Path(ContactFile)
	i := charter.IndexOfName(h.Config.Name)
	if i < 0 || h.Config.Signer.Address != "" {
		return nil
	}
	member, c := charter.Validators[i], Candidate{}
	if err := ReadJSON(path, &c); errors.Is(err, fs.ErrNotExist) && member.VotingKey != member.Key {
		c.Contact = ContactOf(h.Self())
	} else if errors.Is(err, fs.ErrNotExist) || err == nil && c.Key == member.Key && c.Voter() == member.VotingKey {
		return nil
	} else if err != nil {
		return err
	}
	voting, err := h.VotingKey(member.VotingKey)
	if err != nil {
		return err
	}
	c.Contact = c.WithKey(voting)
	c.Key, c.VotingKey = member.Key, member.VotingKey
	return WriteJSON(path, c)
}

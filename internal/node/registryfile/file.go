// Package registryfile reads the file in which an operator keeps a whole
// registry, and says what applying it would change.
//
// The file is what 'barge namespace list --json' prints. Only "namespaces" must be in it:
//
//	{"commons": "closed", "namespaces": [{"name": "acme", "writers": ["bargepub_8a88…6f5c"], "share": 0.5}]}
//
// A namespace that the file lacks is removed. Reading is therefore strict: a
// misspelt, repeated or missing field is an error, and is never given a default.
package registryfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/text"
)

// maxSize bounds what is read. The largest registry, listed with its usage and indented, is under 4 MiB.
const maxSize = 16 << 20

// File is what a file asks of the registry. Whether that suits a chain, whose
// rate bounds the shares, is for [chain.Charter.ValidateRegistry] to say.
type File struct {
	namespaces []chain.Registration // in the registry's order
	commons    *chain.Commons       // nil if the file does not say
	revoked    []chain.PublicKey
	ordered    []chain.Namespace
	bare       []chain.PublicKey
}

// BareKeys returns the keys that the file has in bare hex, and that so may be private ones.
// A listing that still matches its hash has none, since a chain has published them all.
func (f File) BareKeys() []chain.PublicKey { return f.bare }

// document is the file's syntax. A pointer tells a missing value from a zero.
type document struct {
	Namespaces *[]entry          `json:"namespaces"`
	Commons    *chain.Commons    `json:"commons"`
	Revoked    []key             `json:"revoked"`
	Ordered    []chain.Namespace `json:"ordered"`

	// A listing also has these, which describe the registry and ask for nothing.
	Sequence     jsontext.Value `json:"sequence"`
	Era          jsontext.Value `json:"era"`
	EndsPause    jsontext.Value `json:"ends_pause"`
	Hash         jsontext.Value `json:"hash"`
	Signature    jsontext.Value `json:"signature"`
	CommonsShare jsontext.Value `json:"commons_share"`
	ChainRate    jsontext.Value `json:"chain_rate"`
	Usage        jsontext.Value `json:"usage"`
}

type entry struct {
	Name    chain.Namespace `json:"name"`
	Writers []key           `json:"writers"`
	Share   *chain.Rate     `json:"share"`
}

// key remembers the form in which it was written.
type key struct {
	public chain.PublicKey
	isBare bool
}

func (k *key) UnmarshalText(text []byte) (err error) {
	k.public, k.isBare, err = chain.ParsePublicKey(text)
	return err
}

// note returns some keys' values, and adds the bare ones to the file's.
func (f *File) note(keys []key) (values []chain.PublicKey) {
	for _, k := range keys {
		if values = append(values, k.public); k.isBare {
			f.bare = append(f.bare, k.public)
		}
	}
	return values
}

func isUneditedListing(data []byte) bool {
	var listing client.Namespaces
	if json.Unmarshal(data, &listing) != nil {
		return false
	}
	r, err := listing.Registry()
	return err == nil && r.Hash() == listing.Hash
}

// Read reads a file. Its namespaces and their writers may be in any order.
func Read(r io.Reader) (File, error) {
	data, err := io.ReadAll(io.LimitReader(text.NewReader(r), maxSize+1))
	switch {
	case err != nil:
		return File{}, err
	case len(data) > maxSize:
		return File{}, fmt.Errorf("the file is too large for a registry: it has more than %d MiB", maxSize>>20)
	case len(bytes.TrimSpace(data)) == 0:
		return File{}, errors.New("the file is empty: start from what 'barge namespace list --json' prints")
	}
	var d document
	if err := json.Unmarshal(data, &d, json.RejectUnknownMembers(true)); err != nil {
		return File{}, explain(data, err)
	}
	if d.Namespaces == nil {
		return File{}, errors.New(`the file has no "namespaces": write "namespaces": [] if there are to be none`)
	}
	f := File{commons: d.Commons, ordered: d.Ordered}
	if f.revoked = f.note(d.Revoked); slices.Contains(f.revoked, chain.PublicKey{}) { // That is also how null is decoded.
		return File{}, errors.New(`"revoked" has a key that is null or all zeros`)
	}
	byName := map[chain.Namespace]chain.Registration{}
	for _, e := range *d.Namespaces {
		e.Name = chain.Namespace(text.Tidy(string(e.Name)))
		if _, seen := byName[e.Name]; seen {
			return File{}, fmt.Errorf("namespace %q is listed twice", e.Name)
		}
		if byName[e.Name], err = e.registration(f.note(e.Writers)); err != nil {
			return File{}, fmt.Errorf("namespace %q: %w", e.Name, err)
		}
	}
	f.namespaces = slices.SortedFunc(maps.Values(byName), func(a, b chain.Registration) int { return cmp.Compare(a.Name, b.Name) })
	if f.bare = chain.SortKeys(f.bare); isUneditedListing(data) {
		f.bare = nil
	}
	return f, nil
}

func (e entry) registration(writers []chain.PublicKey) (chain.Registration, error) {
	writers = chain.SortKeys(writers)
	switch {
	case e.Share == nil:
		return chain.Registration{}, errors.New(`it has no "share", which is in blobs a second and may be 0`)
	case len(writers) < len(e.Writers):
		return chain.Registration{}, errors.New("a writer is listed twice")
	}
	return chain.Registration{Name: e.Name, Writers: writers, Share: *e.Share}, e.Name.Validate()
}

// explain words the decoder's error for the file's author, who knows lines and fields but no Go types.
func explain(text []byte, err error) error {
	line := func(offset int64) int { return 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n")) }
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file ends in the middle of its JSON: it may have been cut short")
	}
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("line %d: the field %s is given twice", line(e.ByteOffset), e.JSONPointer)
		}
		return fmt.Errorf("line %d is not JSON: %w", line(e.ByteOffset), e.Err)
	}
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("line %d: a registry has no field %s", line(e.ByteOffset), e.JSONPointer)
	case e.Err == nil:
		return fmt.Errorf("line %d: %s has the wrong type: compare it with what 'barge namespace list --json' prints",
			line(e.ByteOffset), cmp.Or(e.JSONPointer, "the file"))
	}
	return fmt.Errorf("line %d: %s: %w", line(e.ByteOffset), e.JSONPointer, e.Err)
}

// Apply returns a copy of r whose namespaces are the file's, as is its commons if the file has one.
// It adds the file's revoked keys and drops none, so an old file cannot let a revoked follower back in. So it is with ordered namespaces.
func (f File) Apply(r chain.Registry) chain.Registry {
	r.Namespaces, r.Revoked = f.namespaces, chain.SortKeys(slices.Concat(r.Revoked, f.revoked))
	for _, name := range f.ordered {
		r = r.Ordering(name)
	}
	if f.commons != nil {
		r.Commons = *f.commons
	}
	return r
}

package chain

import (
	"errors"
	"slices"
)

// RegistryDelay is how many heights after its block a new registry comes into force.
// A node works on two heights at once, and so always knows the registry of both.
const RegistryDelay = 3

// Succession names, by their hashes, the version of a document that is in force
// at one height and the version that is to replace it. Every header has one for
// the charter, and one for the registry, which follows from its parent's and its own blobs. So each height
// has exactly one of each, and a single header tells a node which ones it needs.
type Succession struct {
	InForce Hash  `json:"in_force"`
	Next    Hash  `json:"next,omitzero"`  // committed, and not in force yet
	Wait    uint8 `json:"wait,omitempty"` // heights until Next is in force; 0 if there is none
}

// IsPending reports whether a change has been committed that is not in force yet.
func (s Succession) IsPending() bool { return s.Wait > 0 }

// Hashes returns the one in force, and the pending one if there is any.
func (s Succession) Hashes() []Hash {
	if s.IsPending() {
		return []Hash{s.InForce, s.Next}
	}
	return []Hash{s.InForce}
}

// Following returns how things stand one height later, before that height's own blobs.
func (s Succession) Following() Succession {
	switch s.Wait {
	case 0:
		return s
	case 1:
		return Succession{InForce: s.Next}
	}
	s.Wait--
	return s
}

// HoldsDocuments reports whether n is one of the two namespaces in which the chain's own documents travel.
// A block carries one such blob at most. It has the first place, and is judged by its bytes and not by its author.
func (n Namespace) HoldsDocuments() bool { return n == RegistryNamespace || n == CharterNamespace }

// IsDocument reports whether the blob is a change to the registry or to the charter.
func (r BlobRef) IsDocument() bool { return r.Namespace.HoldsDocuments() }

// Document returns the blob of h that is one, if it has any.
func (h *Header) Document() (BlobRef, bool) {
	if i := slices.IndexFunc(h.Blobs, BlobRef.IsDocument); i >= 0 {
		return h.Blobs[i], true
	}
	return BlobRef{}, false
}

// RegistryChange returns the blob with which h changes the registry, if it does.
func (h *Header) RegistryChange() (BlobRef, bool) {
	if ref, ok := h.Document(); ok && ref.Namespace == RegistryNamespace {
		return ref, true
	}
	return BlobRef{}, false
}

// registryAfter returns the succession that a child of parent must carry.
func registryAfter(parent Anchor, child *Header) Succession {
	s := parent.Registry.Following()
	if ref, ok := child.RegistryChange(); ok {
		s.Next, s.Wait = ref.Commitment, RegistryDelay
	}
	return s
}

// validateChanges allows one change at a time, so that each is judged against the registry in force.
func validateChanges(parent Anchor, child *Header) error {
	if _, changes := child.RegistryChange(); changes && parent.Registry.Following().IsPending() {
		return errors.New("the header changes the registry while another change is pending")
	}
	taken := false
	for _, ref := range child.Blobs {
		if ref.IsDocument() && taken {
			return errors.New("the header carries a document while another change is pending in it")
		}
		taken = taken || ref.IsDocument()
	}
	return nil
}

// append adds the encoding to b:
//
//	in force 32 | wait u8 | next 32, unless wait is 0
func (s Succession) append(b []byte) []byte {
	if b = append(append(b, s.InForce[:]...), s.Wait); s.IsPending() {
		b = append(b, s.Next[:]...)
	}
	return b
}

func (r *reader) succession() Succession {
	s := Succession{InForce: r.hash(), Wait: r.uint8()}
	if s.IsPending() {
		s.Next = r.hash()
	}
	return s
}

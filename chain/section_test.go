package chain_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func sectioned() (refs []chain.BlobRef) {
	for i, ns := range []chain.Namespace{"d", "b", "f", "d", "h", chain.RegistryNamespace} {
		refs = append(refs, chain.BlobRef{Namespace: ns, Commitment: chain.Hash{byte(i)}, Size: i + 1, Manifest: i == 3})
	}
	return refs
}

func TestASectionProvesAllOfANamespacesBlobsOrThatThereAreNone(t *testing.T) {
	refs := sectioned()
	root, sections := chain.SectionsRoot(refs), chain.NewSections(refs)
	want := map[chain.Namespace][]int{"a": nil, "b": {1}, "c": nil, "d": {0, 3}, "f": {2}, "h": {4}, "z": nil}
	for ns, indexes := range want {
		s, err := chain.DecodeSection(ns, sections.Of(ns).Append(nil))
		if err != nil || !reflect.DeepEqual(s, sections.Of(ns)) || s.Verify(root, ns) != nil {
			t.Fatalf("%s: %+v, %v", ns, s, err)
		}
		if !slices.EqualFunc(s.Blobs, indexes, func(e chain.Entry, i int) bool { return e == chain.Entry{Index: i, BlobRef: refs[i]} }) {
			t.Errorf("%s has %+v", ns, s.Blobs)
		}
		for other, has := range want {
			if other != ns && len(has) > 0 && s.Verify(root, other) == nil {
				t.Errorf("the section of %s passes for that of %s", ns, other)
			}
		}
	}
	if root := chain.SectionsRoot(nil); !root.IsZero() || (chain.Section{}).Verify(root, "f") != nil {
		t.Errorf("an empty block has the root %s", root)
	}
}

func TestAChangedSectionIsRefused(t *testing.T) {
	refs := sectioned()
	root := chain.SectionsRoot(refs)
	for name, change := range map[string]func(*chain.Section){
		"a blob less":     func(s *chain.Section) { s.Blobs = s.Blobs[1:] },
		"no blob":         func(s *chain.Section) { s.Blobs = nil },
		"nothing":         func(s *chain.Section) { *s = chain.Section{} },
		"another order":   func(s *chain.Section) { slices.Reverse(s.Blobs) },
		"a wrapped index": func(s *chain.Section) { s.Blobs[0].Index += 1 << 16 },
		"a size as mark":  func(s *chain.Section) { s.Blobs[1].Size, s.Blobs[1].Manifest = s.Blobs[1].Size+1<<31, false },
		"no mark":         func(s *chain.Section) { s.Blobs[1].Manifest = false },
		"a gap over it":   func(s *chain.Section) { *s = chain.NewSections(refs).Of("c"); s.Next = "h" },
	} {
		s := chain.NewSections(refs).Of("d")
		if change(&s); s.Verify(root, "d") == nil {
			t.Errorf("a section with %s is believed", name)
		}
	}
}

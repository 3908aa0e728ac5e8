package checker

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"unsafe"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// This file copies and compares Voters and pools by reflection, so that a field which is
// added to the protocol is part of the checker's state without anybody's doing.

// received lists the fields that only hold what a validator has been sent, or which of its
// timers run. They are cleared after every move, and the next move's batch fills them again.
var received = map[string][]string{
	"consensus.tally":      {"ballots", "latest", "reachedBy", "passed", "honestRound"},
	"consensus.Machine":    {"reports", "nilRounds", "decision"},
	"consensus.roundState": {"proposal", "verdict", "polka", "waiting", "expired"},
	"signer.Observations":  {"memories", "unsaved"},
	"signer.local":         {"summarised"},
	"voter.handshake":      {"nonce", "own"},
	"voter.backing":        {"backed"},
	"voter.fence":          {"told", "lossNotices"},
}

// byValidator lists those of them that have a place for each validator, and so keep their length.
var byValidator = []string{"latest", "reports", "memories"}

// answers lists the fields of the handshake that are cleared too, once it has ended.
var answers = []string{"answered", "awaiting", "awaited", "witnesses"}

// settable returns a field of an addressable struct in a form that can be set, although it is private.
func settable(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// toldOf returns the one field in [received] that some searches put back after it is cleared.
func toldOf(v *voter.Voter) *chain.Set {
	return settable(reflect.ValueOf(v).Elem().FieldByName("handshake").FieldByName("fence").FieldByName("told")).Addr().Interface().(*chain.Set)
}

// copier makes deep copies. It remembers which types can be shared between a copy and its original.
type copier map[reflect.Type]bool

// copying is one copy. A pool has each post in several indexes, which must go on sharing it.
type copying struct {
	copier
	posts map[*pool.Post]reflect.Value
}

func copyWith[T any](c copier, v *T) *T {
	(&copying{copier: c}).detach(reflect.ValueOf(&v).Elem())
	return v
}

// isShared reports whether nothing that a value of some type points to is ever changed.
// That holds for the structs of package chain, and for messages, which are in interfaces.
func (c copier) isShared(t reflect.Type) bool {
	shared, known := c[t]
	if known {
		return shared
	}
	ofChain := func(t reflect.Type) bool { return t.PkgPath() == reflect.TypeFor[chain.Header]().PkgPath() }
	switch shared = true; t.Kind() {
	case reflect.Pointer:
		shared = ofChain(t.Elem())
	case reflect.Slice, reflect.Map:
		shared = false
	case reflect.Array:
		shared = c.isShared(t.Elem())
	case reflect.Struct:
		for f := range t.Fields() {
			shared = shared && (ofChain(t) || c.isShared(f.Type))
		}
	}
	c[t] = shared
	return shared
}

// detach replaces all that an addressable value points to by copies.
func (c *copying) detach(v reflect.Value) {
	switch kind := v.Kind(); {
	case c.isShared(v.Type()):
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if !c.isShared(v.Field(i).Type()) {
				c.detach(settable(v.Field(i)))
			}
		}
	case kind != reflect.Array && v.IsNil():
	case v.Type() == reflect.TypeFor[*pool.Post]():
		if c.posts == nil {
			c.posts = map[*pool.Post]reflect.Value{}
		}
		post := v.Interface().(*pool.Post)
		if !c.posts[post].IsValid() {
			c.posts[post] = c.copyOf(v.Elem()).Addr()
		}
		v.Set(c.posts[post])
	case kind == reflect.Pointer:
		v.Set(c.copyOf(v.Elem()).Addr())
	case kind == reflect.Map:
		m := reflect.MakeMap(v.Type())
		for key, value := range v.Seq2() {
			m.SetMapIndex(key, c.copyOf(value))
		}
		v.Set(m)
	default:
		if kind == reflect.Slice {
			v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		}
		for i := 0; i < v.Len() && !c.isShared(v.Type().Elem()); i++ {
			c.detach(v.Index(i))
		}
	}
}

func (c *copying) copyOf(v reflect.Value) reflect.Value {
	copied := addressable(v)
	c.detach(copied)
	return copied
}

func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// forgetAndDescribe clears the fields in [received], and appends all else that a value holds to b.
// Certificates for the same block and round count as equal, whoever has signed them.
func forgetAndDescribe(b []byte, v reflect.Value) []byte {
	switch x := v.Addr().Interface().(type) {
	case *chain.Charter, *chain.PrivateKey, *disk:
		return b
	case *voter.Voter:
		if !x.Handshake().Asking() {
			forget(settable(v.FieldByName("handshake")), answers)
		}
	case *chain.Statement:
		return append(b, x.Signature[:]...)
	case *chain.Hash:
		return append(b, x[:]...)
	case *chain.Header:
		return forgetAndDescribe(b, reflect.ValueOf(new(x.Hash())).Elem())
	case *chain.Certificate:
		return chain.Statement{Position: x.Position, Digest: x.Digest}.Append(b)
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.IsNil() {
			return append(b, 0)
		}
		if v = v.Elem(); !v.CanAddr() {
			b, v = append(b, v.Type().String()...), addressable(v)
		}
		return forgetAndDescribe(append(b, 1), v)
	case reflect.Struct:
		forget(v, received[v.Type().String()])
		for i := range v.NumField() {
			b = forgetAndDescribe(b, settable(v.Field(i)))
		}
		return b
	case reflect.Slice, reflect.Array:
		b = binary.AppendUvarint(b, uint64(v.Len()))
		for i := range v.Len() {
			b = forgetAndDescribe(b, v.Index(i))
		}
		return b
	case reflect.Map:
		var entries []string
		for key, value := range v.Seq2() {
			entries = append(entries, string(forgetAndDescribe(forgetAndDescribe(nil, addressable(key)), addressable(value))))
		}
		slices.Sort(entries)
		return fmt.Appendf(b, "%q", entries)
	}
	switch {
	case v.CanInt():
		return binary.AppendVarint(b, v.Int())
	case v.CanUint():
		return binary.AppendUvarint(b, v.Uint())
	}
	return fmt.Appendf(b, "%v;", v)
}

// forget empties some fields of a struct.
func forget(of reflect.Value, names []string) {
	for _, name := range names {
		v := of.FieldByName(name)
		if !v.IsValid() {
			panic(fmt.Sprintf("%s no longer has a field %s", of.Type(), name))
		}
		if v = settable(v); v.Kind() == reflect.Map || slices.Contains(byValidator, name) {
			v.Clear()
		} else {
			v.SetZero()
		}
	}
}

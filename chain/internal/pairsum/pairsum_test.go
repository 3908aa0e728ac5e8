package pairsum

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestSumAgreesWithTheStandardLibrary(t *testing.T) {
	source, data := rand.NewChaCha8([32]byte{}), make([]byte, 1<<18)
	source.Read(data)
	sizes := []int{0, 1, 4096, 1<<17 - 1, 1 << 17}
	for size := Least - 1; size <= Least+2*sha256.BlockSize; size++ {
		sizes = append(sizes, size)
	}
	r := rand.New(source)
	for _, m := range sizes {
		for _, n := range sizes {
			a, b := data[r.IntN(1<<17):][:m], data[r.IntN(1<<17):][:n]
			if x, y := Sum(a, b); x != sha256.Sum256(a) || y != sha256.Sum256(b) {
				t.Fatalf("the hashes of %d and %d bytes are wrong", m, n)
			}
		}
	}
}

func BenchmarkSum(b *testing.B) {
	x, y := make([]byte, 1<<17), make([]byte, 1<<17)
	for name, hash := range map[string]func(){"paired": func() { Sum(x, y) }, "in turn": func() { sha256.Sum256(x); sha256.Sum256(y) }} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(1 << 18); b.Loop(); {
				hash()
			}
		})
	}
}

package proxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

type mood int

const (
	calm mood = iota
	failing
	hanging
	slow
	lying // It denies objects, or gives half of one.
	late  // A put fails, and lands later.
	moods
)

// moodyStore has a fault in some share of its requests. It fails the test if a put takes a record away.
type moodyStore struct {
	objects.Store
	t *testing.T

	mu     sync.Mutex
	random *rand.Rand
	mood   mood
	share  float64
}

func (s *moodyStore) set(m mood, share float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mood, s.share = m, share
}

// begin returns the mood of a request, and a number below 30.
func (s *moodyStore) begin(ctx context.Context) (_ mood, draw int, _ error) {
	s.mu.Lock()
	m, draw := s.mood, s.random.IntN(30)
	if s.random.Float64() >= s.share {
		m = calm
	}
	s.mu.Unlock()
	if m == failing {
		return m, draw, errors.New("connection reset")
	}
	select {
	case <-time.After(map[mood]time.Duration{hanging: time.Hour, slow: 1500 * time.Millisecond}[m] + time.Duration(draw)*time.Millisecond):
	case <-ctx.Done():
	}
	return m, draw, ctx.Err()
}

func (s *moodyStore) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	m, draw, err := s.begin(ctx)
	if err != nil {
		return nil, err
	}
	data, err := s.Store.Get(ctx, key, from, limit)
	if m == lying && draw%2 == 0 {
		return nil, objects.ErrMissing
	} else if m == lying {
		data = data[:len(data)/2]
	}
	return data, err
}

func (s *moodyStore) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if m, _, err := s.begin(ctx); err != nil {
			yield("", err)
		} else if m != lying {
			s.Store.List(ctx, folder, after)(yield)
		}
	}
}

func (s *moodyStore) Put(ctx context.Context, key string, data []byte) error {
	m, draw, err := s.begin(ctx)
	if m == late || m == hanging {
		time.AfterFunc(time.Duration(draw)*time.Second, func() { s.land(key, data) })
		return errors.New("no answer")
	} else if err == nil {
		s.land(key, data)
	}
	return err
}

// land lets only a certificate go, which a later one replaces.
func (s *moodyStore) land(key string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, _ := s.Store.Get(context.Background(), key, 0, 1<<24)
	if strings.Contains(key, "/blobs/") && old != nil && !bytes.Equal(old, data) {
		s.t.Errorf("a put changes %s", key)
	}
	for strings.Contains(key, "/headers/") && len(old) > 0 {
		end := 5 + binary.BigEndian.Uint32(old[1:])
		if old[0] != 'c' && !bytes.Contains(data, old[:end]) {
			s.t.Errorf("a put takes a record out of %s", key)
			break
		}
		old = old[end:]
	}
	must(0, s.Store.Put(context.Background(), key, data))
}

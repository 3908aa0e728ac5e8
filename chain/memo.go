package chain

import "sync"

// memo keeps the results of a costly function, unless it fails. It starts anew when it is full, so a flood
// of other arguments costs no more than having no memo. The zero memo is empty. It is safe for concurrent use.
type memo[K comparable, V any] struct {
	mu      sync.Mutex
	results map[K]V
}

// memoSize is more than a network has authors at work.
const memoSize = 1024

func (m *memo[K, V]) get(key K, compute func(K) (V, error)) (V, error) {
	m.mu.Lock()
	result, known := m.results[key]
	m.mu.Unlock()
	if known {
		return result, nil
	}
	result, err := compute(key)
	if err != nil {
		return result, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.results == nil || len(m.results) == memoSize {
		m.results = map[K]V{}
	}
	m.results[key] = result
	return result, nil
}

package chain

import (
	"errors"
	"fmt"
	"slices"
)

// IsOrdered reports whether a namespace takes only records. One that has lost its registration still does, and has no writer.
func (r *Registry) IsOrdered(name Namespace) bool {
	_, found := slices.BinarySearch(r.Ordered, name)
	return found
}

// Ordering returns a copy in which a registered namespace is ordered. No later registry can undo that.
func (r Registry) Ordering(name Namespace) Registry {
	if i, found := slices.BinarySearch(r.Ordered, name); !found {
		r.Ordered = slices.Insert(slices.Clone(r.Ordered), i, name)
	}
	return r
}

// CheckOrdered fails unless r keeps the ordered namespaces of the registry that it replaces, and adds only registered ones.
func (r *Registry) CheckOrdered(replaced *Registry) error {
	for _, name := range replaced.Ordered {
		if !r.IsOrdered(name) {
			return fmt.Errorf("the namespace %s is ordered, and must stay so", name)
		}
	}
	for _, name := range r.Ordered {
		if _, registered := r.Lookup(name); !registered && !replaced.IsOrdered(name) {
			return fmt.Errorf("the namespace %s must be registered to be ordered", name)
		}
	}
	return nil
}

func (r *Registry) validateOrdered(version Version) error {
	switch {
	case len(r.Ordered) > 0 && version < Version4:
		return fmt.Errorf("ordered namespaces need version %d of the protocol, and the chain has version %d", Version4, version)
	case len(r.Ordered) > MaxOrdered:
		return fmt.Errorf("at most %d namespaces can be ordered", MaxOrdered)
	}
	for i, name := range r.Ordered {
		if err := name.Validate(); err != nil {
			return fmt.Errorf("ordered namespace %q: %w", name, err)
		}
		if i > 0 && r.Ordered[i-1] >= name {
			return errors.New("the ordered namespaces must be listed in order, each once")
		}
	}
	return nil
}

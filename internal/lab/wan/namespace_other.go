//go:build !linux

package wan

import "net/netip"

func newNamespace(netip.Addr) (*namespace, error) { return nil, ErrCannotRoute }

func (*namespace) enter() error { return ErrCannotRoute }

func (*namespace) replaceSocket(int) error { return ErrCannotRoute }

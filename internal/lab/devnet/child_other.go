//go:build !linux

package devnet

import "syscall"

// childAttributes keep the terminal's Ctrl-C from a node, so that its parent
// stops it in order. Only Linux can also end it if the parent dies first.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

//go:build !linux

package durable

func renameToFree(from, to string) error { return renameOverOwn(from, to) }

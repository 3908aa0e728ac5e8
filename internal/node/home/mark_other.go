//go:build !linux

package home

func isInMemory(string) bool { return false }

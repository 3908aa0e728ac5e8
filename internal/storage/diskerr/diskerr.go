// Package diskerr says why a file could not be used, and what to do about it.
//
// None of its errors is damage. Damage is known only from bytes that were read
// and are wrong, or from a file that is gone, and the owner of the file reports
// it. A call that the system refused says nothing about the bytes, so no advice
// here ever gives up any data. Package sectors tells a single bad sector from such a refusal.
package diskerr

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// Why a file cannot be used, although it may be sound.
var (
	ErrDevice   = errors.New("the disk is failing or has dropped out")
	ErrFull     = errors.New("the disk is full")
	ErrNoFiles  = errors.New("no file descriptor is free")
	ErrNoMemory = errors.New("the system is out of memory")
	ErrAccess   = errors.New("the file system denies access")
	ErrFormat   = errors.New("this release does not know the format")
)

// A kind is one of the errors above, with the causes that mean it.
type kind struct {
	err    error
	causes []error
	advice string
}

var kinds = []kind{
	{ErrFull, []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG},
		"free some space outside the node's data, enlarge the disk, or lower storage.keep and run barge prune, then start the node again"},
	{ErrNoFiles, []error{syscall.EMFILE, syscall.ENFILE},
		"raise the limit on open files (LimitNOFILE or ulimit -n, and fs.file-max); nothing is wrong with the data"},
	{ErrNoMemory, []error{syscall.ENOMEM},
		"free some memory; nothing is wrong with the data"},
	{ErrAccess, []error{fs.ErrPermission, syscall.EROFS, syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP},
		"keep the data, and check the path, its owner and that its disk is mounted for writing"},
	{ErrFormat, []error{ErrFormat},
		"keep the data, and run the release of Barge that wrote it"},
}

// device is the kind of every cause that has no other.
var device = kind{err: ErrDevice, advice: "keep the data, which may be sound: look at the kernel's log, " +
	"then mount the disk again or copy the data to a new one"}

// explained is an error that has its kind and its advice.
type explained struct {
	kind  kind
	cause error
}

func (e explained) Error() string {
	if errors.Is(e.cause, e.kind.err) {
		return fmt.Sprintf("%v; %s", e.cause, e.kind.advice)
	}
	return fmt.Sprintf("%v: %v; %s", e.kind.err, e.cause, e.kind.advice)
}

func (e explained) Unwrap() []error { return []error{e.kind.err, e.cause} }

// Explain adds its kind and the advice for it to the error of a file operation.
// It returns nil, and an error that it has already explained, as they are.
func Explain(err error) error {
	if _, done := errors.AsType[explained](err); done || err == nil {
		return err
	}
	for _, k := range kinds {
		if slices.ContainsFunc(k.causes, func(cause error) bool { return errors.Is(err, cause) }) {
			return explained{k, err}
		}
	}
	return explained{device, err}
}

// Is reports whether err is of one of this package's kinds, explained or not,
// and so is no sign of damage. A file that is missing or too short is not.
func Is(err error) bool {
	if _, done := errors.AsType[explained](err); done {
		return true
	}
	switch err := err.(type) { //nolint:errorlint // It looks at every cause, since one missing file must not hide another that failed.
	case syscall.Errno:
		return err != syscall.ENOENT
	case interface{ Unwrap() error }:
		return Is(err.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), Is)
	}
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrFormat)
}

// IsDevice reports whether err is an [ErrDevice], explained or not.
func IsDevice(err error) bool { return Is(err) && errors.Is(Explain(err), ErrDevice) }

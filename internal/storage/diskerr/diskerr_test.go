package diskerr

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"testing"
)

func TestEachCauseHasOneKindAndOneAdvice(t *testing.T) {
	for errno, want := range map[syscall.Errno]error{
		syscall.EIO: ErrDevice, syscall.ENXIO: ErrDevice, syscall.ENOSPC: ErrFull, syscall.EDQUOT: ErrFull,
		syscall.EMFILE: ErrNoFiles, syscall.ENFILE: ErrNoFiles, syscall.ENOMEM: ErrNoMemory,
		syscall.EACCES: ErrAccess, syscall.EROFS: ErrAccess,
	} {
		cause := &fs.PathError{Op: "read", Path: "file", Err: errno}
		err := Explain(cause)
		for _, k := range append([]kind{device}, kinds...) {
			if errors.Is(err, k.err) != errors.Is(k.err, want) {
				t.Errorf("%v: is %q: %t", err, k.err, errors.Is(err, k.err))
			}
		}
		if again := Explain(fmt.Errorf("%w", err)); !Is(cause) || !errors.Is(err, errno) || again.Error() != err.Error() {
			t.Errorf("%v, and explained again: %v", err, again)
		}
	}
}

func TestAMissingOrShortFileMayBeDamageUnlessAnotherCallFailed(t *testing.T) {
	missing := &fs.PathError{Op: "open", Path: "file", Err: syscall.ENOENT}
	if Is(nil) || Is(missing) || Is(io.ErrUnexpectedEOF) || !Is(errors.Join(missing, syscall.EIO)) {
		t.Fail()
	}
}

func TestAnErrorIsExplainedOnceAndNamesItsKindOnce(t *testing.T) {
	for cause, kind := range map[error]error{syscall.ENOSPC: ErrFull, fmt.Errorf("version 9: %w", ErrFormat): ErrFormat} {
		if text := Explain(Explain(cause)).Error(); strings.Count(text, kind.Error()) != 1 || strings.Count(text, ";") != 1 {
			t.Error(text)
		}
	}
	if Explain(nil) != nil || !Is(Explain(errors.New("anything"))) {
		t.Error("nil has become an error, or an explained error has no kind")
	}
}

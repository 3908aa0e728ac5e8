package main

import (
	"context"
	"errors"
	"io"
	"testing"
)

func TestASignalEndsAPostThatWaitsForItsInput(t *testing.T) {
	stdin, never := io.Pipe()
	defer never.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := awaitBlobs(ctx, stdin, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

package api

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// Package http sets such a deadline for a body if the clock steps back by an NTP era while the header arrives.
func TestABodyHasADeadlineAlsoIfTheClockStepsBackByAnEra(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		c, began := &connection{Conn: socket}, time.Now()
		_ = c.SetReadDeadline(began.Add(1 << 32 * time.Second).Round(0))
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) > time.Minute {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

//go:build !linux

package devnet

import (
	"errors"
	"time"
)

func interceptSyncs(func() time.Duration) error { return errors.New("slow disks need Linux") }

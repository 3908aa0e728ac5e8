//go:build linux

package main

// Linux has no wall clock for one process, and a static binary loads no library that could fake one.
// So the harness replaces clock_gettime in its child's private copy of the vDSO. The binary is unchanged.

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

// skewedClock is clock_gettime for amd64, with a number of seconds added to CLOCK_REALTIME.
var skewedClock = []byte{
	0xb8, 228, 0, 0, 0, // mov eax, SYS_clock_gettime
	0x0f, 0x05, // syscall
	0x85, 0xff, // test edi, edi
	0x75, 7, // jnz to the ret
	0x48, 0x81, 0x06, 0, 0, 0, 0, // add qword [rsi], seconds
	0xc3, // ret
}

const secondsAt = 14 // in skewedClock

// clock is the wall clock of one process.
type clock struct {
	memory *os.File
	code   int64 // the address of skewedClock
}

// set steps the clock, so that it is ahead by so many seconds.
func (c *clock) set(seconds int32) error {
	_, err := c.memory.WriteAt(binary.LittleEndian.AppendUint32(nil, uint32(seconds)), c.code+secondsAt)
	return err
}

// startAhead starts a process whose clock is ahead from its first instruction. proc is a mount of /proc that shows it.
func startAhead(process *exec.Cmd, proc string, seconds int32) (*clock, error) {
	if runtime.GOARCH != "amd64" {
		return nil, errors.New("that takes amd64")
	}
	runtime.LockOSThread() // Only the thread that traces a process can let it go.
	defer runtime.UnlockOSThread()
	process.SysProcAttr.Ptrace = true
	if err := process.Start(); err != nil {
		return nil, err
	}
	pid := process.Process.Pid
	defer syscall.PtraceDetach(pid)
	if _, err := syscall.Wait4(pid, nil, 0, nil); err != nil {
		return nil, err
	}
	c, err := replaceClock(fmt.Sprint(proc, "/", pid))
	if err != nil {
		return nil, err
	}
	return c, c.set(seconds)
}

// replaceClock puts skewedClock into the unused end of a stopped process's vDSO, and has clock_gettime jump there.
func replaceClock(dir string) (*clock, error) {
	var from, to int64
	for line := range strings.Lines(readFile(dir + "/maps")) {
		if strings.HasSuffix(line, "[vdso]\n") {
			fmt.Sscanf(line, "%x-%x", &from, &to)
		}
	}
	memory, err := os.OpenFile(dir+"/mem", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	vdso, err := elf.NewFile(io.NewSectionReader(memory, from, to-from))
	if err != nil {
		return nil, err
	}
	symbols, _ := vdso.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return nil, errors.New("the vDSO has no clock_gettime")
	}
	const jump, jumpSize = 0xe9, 5
	c, entry := &clock{memory, to - 32}, from+int64(symbols[i].Value)
	if _, err = memory.WriteAt(skewedClock, c.code); err == nil {
		_, err = memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{jump}, uint32(c.code-entry-jumpSize)), entry)
	}
	return c, err
}

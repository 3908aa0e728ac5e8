package wan

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "wan"
	// deviceQueue is so many packets that the router's lines drop them, and not the device.
	deviceQueue = 10_000
)

func newNamespace(address netip.Addr) (*namespace, error) {
	ns := &namespace{}
	err := onOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("making a network namespace: %w", err)
		}
		if ns.handle, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		if ns.device, err = openDevice(); err != nil {
			return err
		}
		return configure(address)
	})
	if err != nil {
		ns.close()
		return nil, fmt.Errorf("%w: %w", ErrCannotRoute, err)
	}
	return ns, nil
}

// enter fails once the namespace is closed, and keeps it open meanwhile.
func (ns *namespace) enter() error {
	handle, err := ns.handle.SyscallConn()
	if err != nil {
		return err
	}
	closed := handle.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(closed, os.NewSyscallError("setns", err))
}

// replaceSocket puts a new TCP socket of the namespace in the place of another.
func (ns *namespace) replaceSocket(fd int) error {
	ns.entering.Lock()
	defer ns.entering.Unlock()
	return onOwnThread(func() error {
		if err := ns.enter(); err != nil {
			return err
		}
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		defer unix.Close(socket)
		return os.NewSyscallError("dup3", unix.Dup3(socket, fd, unix.O_CLOEXEC))
	})
}

func openDevice() (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	if err = control(fd, deviceName, unix.TUNSETIFF, flags(unix.IFF_TUN|unix.IFF_NO_PI|unix.IFF_VNET_HDR)); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	return os.NewFile(uintptr(fd), deviceName), nil
}

// configure brings up loopback, and the device with an address in a network of 16 bits.
func configure(address netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return errors.Join(
		control(socket, "lo", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		control(socket, deviceName, unix.SIOCSIFADDR, func(r *unix.Ifreq) error { return r.SetInet4Addr(address.AsSlice()) }),
		control(socket, deviceName, unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		control(socket, deviceName, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) error { return r.SetInet4Addr([]byte{255, 255, 0, 0}) }),
		control(socket, deviceName, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) error { r.SetUint32(deviceQueue); return nil }),
	)
}

func flags(value uint16) func(*unix.Ifreq) error {
	return func(r *unix.Ifreq) error { r.SetUint16(value); return nil }
}

// control makes one request about a device.
func control(fd int, device string, kind uint, fill func(*unix.Ifreq) error) error {
	request, err := unix.NewIfreq(device)
	if err == nil {
		err = fill(request)
	}
	if err != nil {
		return err
	}
	return os.NewSyscallError("ioctl", unix.IoctlIfreq(fd, kind, request))
}

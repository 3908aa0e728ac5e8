package wan

import (
	"errors"
	"os"
	"sync"
)

// ErrCannotRoute is wrapped by the error of a process that cannot make network namespaces with TUN devices.
var ErrCannotRoute = errors.New("real TCP needs Linux, /dev/net/tun, and root or the rights CAP_SYS_ADMIN and CAP_NET_ADMIN")

// namespace is a node's own network stack. The device carries all that it sends to other addresses.
type namespace struct {
	handle, device *os.File
	entering       sync.Mutex // bounds the threads that make its sockets
}

func (ns *namespace) close() {
	ns.device.Close()
	ns.handle.Close()
}

package home

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// IsLoopback reports whether only this machine can reach a host:port.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// ListenAddress returns where a node listens so that it can be reached at a
// host:port. Unless that is loopback it is every interface, for the host may
// be a name or stand behind address translation.
func ListenAddress(reachedAt string) string {
	host, port, _ := net.SplitHostPort(reachedAt)
	switch {
	case strings.EqualFold(host, "localhost"):
		host = "127.0.0.1"
	case IsLoopback(reachedAt):
	case strings.Contains(host, ":"):
		host = "::"
	default:
		host = "0.0.0.0"
	}
	return net.JoinHostPort(host, port)
}

var (
	// hostName allows underscores, which container platforms use and resolvers accept.
	hostName = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?\.)*\w([\w-]{0,61}\w)?\.?$`)
	// endsInNumber matches a mistyped IPv4 address, such as 10.0.0.256. No top-level domain is a number.
	endsInNumber = regexp.MustCompile(`(^|\.)\d+\.?$`)
)

// CheckHost says why nobody can dial host, which is an IP address or a DNS name. It makes no lookup.
func CheckHost(host string) error {
	ip, err := netip.ParseAddr(host)
	switch ip = ip.Unmap(); {
	case err == nil && (ip.IsGlobalUnicast() || ip.IsLoopback() || ip.IsLinkLocalUnicast()):
		return nil
	case err == nil || host == "":
		return fmt.Errorf("%q names no single machine: use the machine's name or address", host)
	case strings.Contains(host, "@"):
		return fmt.Errorf("%q has a key or a user in it: leave out the @ and all before it", host)
	case len(host) > 254 || !hostName.MatchString(host) || endsInNumber.MatchString(host):
		return fmt.Errorf("%+q is neither an IP address nor a DNS name", host)
	}
	return nil
}

func checkAddress(setting, address string) error {
	_, port, _ := net.SplitHostPort(address)
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("%s is %q: use host:port, such as 127.0.0.1:7000", setting, address)
	}
	return nil
}

func checkReachable(setting, address string) error {
	if err := checkAddress(setting, address); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(address)
	if err := CheckHost(host); err != nil {
		return fmt.Errorf("%s is %q, which nobody can dial: %w", setting, address, err)
	}
	return nil
}

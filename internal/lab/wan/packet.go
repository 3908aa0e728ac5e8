package wan

import (
	"encoding/binary"

	pool "github.com/libp2p/go-buffer-pool"
)

// packet is what a TUN device carries: a virtio header, and then IPv4 and TCP. The kernel hands over up to 64 KiB
// of segments as one packet, and leaves TCP's checksum open, which it then does not check on the way in.
type packet []byte

// Places in a packet.
const (
	segmentSizeAt = 4 // zero if it is one segment
	ipAt          = 10
	lengthAt      = ipAt + 2
	protocolAt    = ipAt + 9
	checksumAt    = ipAt + 10
	destinationAt = ipAt + 16
	tcpAt         = ipAt + 20
	sequenceAt    = tcpAt + 4
	tcpLengthAt   = tcpAt + 12
	flagsAt       = tcpAt + 13

	largestPacket = ipAt + 1<<16
)

const (
	plainIPv4   = 0x45 // version 4, with no options
	protocolTCP = 6
	finAndPush  = 0x09
)

func (p packet) isTCP() bool {
	return len(p) > flagsAt && p[ipAt] == plainIPv4 && p[protocolAt] == protocolTCP && p.payload() >= 0
}

func (p packet) destination() [4]byte { return [4]byte(p[destinationAt:]) }
func (p packet) headers() int         { return tcpAt + int(p[tcpLengthAt]>>4)*4 }
func (p packet) payload() int         { return len(p) - p.headers() }

func (p packet) segmentSize() int {
	if size := binary.NativeEndian.Uint16(p[segmentSizeAt:]); size != 0 {
		return int(size)
	}
	return p.payload()
}

// part returns a new packet with some of the payload, which begins at a segment. Release it after use.
func (p packet) part(from, to int) packet {
	headers, order := p.headers(), binary.BigEndian
	part := packet(pool.Get(headers + to - from))
	copy(part, p[:headers])
	copy(part[headers:], p[headers+from:headers+to])
	if to < p.payload() {
		part[flagsAt] &^= finAndPush
	}
	order.PutUint32(part[sequenceAt:], order.Uint32(p[sequenceAt:])+uint32(from))
	order.PutUint16(part[lengthAt:], uint16(len(part)-ipAt))
	order.PutUint16(part[checksumAt:], 0)
	var sum uint32
	for i := ipAt; i < tcpAt; i += 2 {
		sum += uint32(order.Uint16(part[i:]))
	}
	sum = sum&0xffff + sum>>16
	order.PutUint16(part[checksumAt:], ^uint16(sum+sum>>16))
	return part
}

func (p packet) release() { pool.Put(p) }

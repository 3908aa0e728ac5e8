package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
)

// readAhead is the size of the buffer through which [net/http] reads. A larger read goes to a body, and never beyond its end.
const readAhead = 4096

var errTooManyLines = errors.New("the header has too many lines")

// lineLimit is what [net/http] reads a [connection] through, above any TLS. It bounds the lines of a request's header, since a
// short field takes twenty times its size once it is parsed, and is kept for as long as the request lasts. A handler would come too late.
//
// It does not parse. It hands over [maxHeaderLines] at most in one read, and a header that asks for more after so many is too long.
// So a header has fewer than three times that many, with those that were read ahead during the request before it.
type lineLimit struct {
	net.Conn
	socket *connection
	rest   []byte // read, and not yet handed over
}

// linesListener puts a [lineLimit] on each connection, and TLS below it if there is a config.
type linesListener struct {
	*listener
	tls *tls.Config
}

func (l linesListener) Accept() (net.Conn, error) {
	conn, err := l.listener.Accept()
	if err != nil {
		return nil, err
	}
	limit := &lineLimit{Conn: conn, socket: conn.(*connection)}
	if l.tls != nil {
		limit.Conn = tls.Server(conn, l.tls)
	}
	return limit, nil
}

func (l *lineLimit) Read(p []byte) (n int, err error) {
	inHeader := !l.socket.busy.Load()
	if inHeader && l.socket.lines >= maxHeaderLines {
		return 0, errTooManyLines
	}
	if len(l.rest) > 0 {
		end, lines := firstLines(l.rest[:min(len(p), len(l.rest))])
		n, l.rest, l.socket.lines = copy(p, l.rest[:end]), l.rest[end:], l.socket.lines+lines
		return n, nil
	}
	n, err = l.Conn.Read(p)
	if inHeader && err != nil {
		l.endHeader(err)
	}
	if len(p) > readAhead {
		return n, err
	}
	end, lines := firstLines(p[:n])
	if l.socket.lines += lines; end < n {
		l.rest, err = bytes.Clone(p[end:n]), nil // The next read of the connection meets the error again.
	}
	return end, err
}

// firstLines returns the length of the first [maxHeaderLines] of some bytes, or of all if they have fewer, and how many that is.
func firstLines(data []byte) (length, lines int) {
	for ; lines < maxHeaderLines; lines++ {
		end := bytes.IndexByte(data[length:], '\n')
		if end < 0 {
			return len(data), lines
		}
		length += end + 1
	}
	return length, lines
}

// endHeader hangs up on a header that is late, which [net/http] could call malformed, and explains a request in plain text that was meant for TLS.
func (l *lineLimit) endHeader(err error) {
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		_ = l.socket.Close()
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = l.socket.Close()
	}
}

// CloseWrite is [connection.CloseWrite], or that of TLS.
func (l *lineLimit) CloseWrite() error { return l.Conn.(interface{ CloseWrite() error }).CloseWrite() }

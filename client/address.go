package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// confidential matches what may hold a secret in a URL, even in a malformed one: the credentials and the query.
var confidential = regexp.MustCompile(`^(\s*\w+://)?.*@|\?.*`)

// parseURL returns the one form of a node's URL to which paths are appended. The fragment is dropped, since an explorer's address has one.
func parseURL(node string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSpace(node))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not the URL of a node, such as http://127.0.0.1:7001", confidential.ReplaceAllString(node, "$1"))
	} else if u.RawQuery != "" {
		return nil, fmt.Errorf("%q with a query is not the URL of a node: leave out the ? and what follows it", confidential.ReplaceAllString(node, "$1"))
	}
	u.Fragment, u.RawFragment, u.ForceQuery = "", "", false
	u.Host = strings.TrimSuffix(strings.ToLower(u.Host), usualPorts[u.Scheme])
	u.Path, u.RawPath = strings.TrimRight(u.Path, "/"), strings.TrimRight(u.RawPath, "/")
	return u, nil
}

var usualPorts = map[string]string{"http": ":80", "https": ":443"}

// Address returns the node's URL without its credentials, so it may be printed. Two nodes with one address are one node.
func (n Node) Address() (string, error) {
	u, err := parseURL(n.URL)
	if err != nil {
		return "", err
	}
	u.User = nil
	return u.String(), nil
}

// nodeList counts each node once, or one that is given twice could pass for a majority.
type nodeList struct {
	urls      []*url.URL
	addresses []string
}

// add returns the node's place in the list.
func (l *nodeList) add(node string) (int, error) {
	u, err := parseURL(node)
	if err != nil {
		return 0, err
	}
	address, _ := Node{URL: node}.Address()
	if !slices.Contains(l.addresses, address) {
		l.urls, l.addresses = append(l.urls, u), append(l.addresses, address)
	}
	at := slices.Index(l.addresses, address)
	l.urls[at].User = cmp.Or(l.urls[at].User, u.User)
	return at, nil
}

// ErrPlainToken is [New]'s refusal to send a token where others may read it. See [Config.PlainTokens].
var ErrPlainToken = errors.New("the token would cross the network unencrypted")

// isExposed reports whether a request may cross a public network unencrypted. A name may stand for any address.
func isExposed(u *url.URL) bool {
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme != "https" && !isLoopback(u) && !ip.IsPrivate()
}

func isLoopback(u *url.URL) bool {
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Hostname() == "localhost" || ip.IsLoopback()
}

// isElsewhere reports whether a node's URL may lead to another machine.
func isElsewhere(node string) bool {
	u, err := parseURL(node)
	return err == nil && !isLoopback(u)
}

// CheckPrivate returns [ErrPlainToken] if the node's Token, or one in its URL, may cross a public network unencrypted.
func (n Node) CheckPrivate() error {
	u, err := parseURL(n.URL)
	if err != nil || n.Token == "" && u.User == nil || !isExposed(u) {
		return err
	}
	u.User = nil
	return fmt.Errorf("%w, to %s", ErrPlainToken, u)
}

// stayAtNode is the rule for redirects. A node could otherwise aim its caller's requests, with their trust and credentials, at any server.
func stayAtNode(next *http.Request, via []*http.Request) error {
	from, to := via[0].URL, next.URL
	host := strings.TrimSuffix(strings.ToLower(to.Host), usualPorts[to.Scheme])
	switch {
	case host != from.Host || to.Scheme != from.Scheme && to.Scheme != "https":
		return fmt.Errorf("%s redirects to another server, which is not followed; if you trust that one, use its address", from.Host)
	case len(via) >= 10:
		return fmt.Errorf("%s redirects without end", from.Host)
	}
	return nil
}

// bearer returns the Authorization header for a token, which may have been read from a file, or copied from such a header.
func bearer(token string) string {
	words := strings.Fields(strings.TrimPrefix(token, "\ufeff"))
	if len(words) > 1 && strings.EqualFold(words[0], "Bearer") {
		words = words[1:]
	}
	return "Bearer " + strings.Join(words, " ")
}

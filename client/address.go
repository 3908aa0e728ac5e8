package client

import (
	"fmt"
	"net/url"
	"strings"
)

// parseURL returns the one form of a node's URL to which paths are appended. The fragment is dropped, since an explorer's address has one.
func parseURL(node string) (string, error) {
	u, err := url.Parse(strings.TrimSpace(node))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.RawQuery != "" {
		return "", fmt.Errorf("%q is not the URL of a node, such as http://127.0.0.1:7001", node)
	}
	u.Fragment, u.RawFragment, u.ForceQuery = "", "", false
	return strings.TrimRight(u.String(), "/"), nil
}

func parseURLs(nodes []string) (urls []string, err error) {
	urls = make([]string, len(nodes))
	for i, node := range nodes {
		if urls[i], err = parseURL(node); err != nil {
			return nil, err
		}
	}
	return urls, nil
}

// bearer returns the Authorization header for a token, which may have been read from a file, or copied from such a header.
func bearer(token string) string {
	words := strings.Fields(strings.TrimPrefix(token, "\ufeff"))
	if len(words) > 1 && strings.EqualFold(words[0], "Bearer") {
		words = words[1:]
	}
	return "Bearer " + strings.Join(words, " ")
}

package objects

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/barge-chain/barge/internal/text"
)

// keyring is a [credentials.Provider] with the bucket's current keys. An agent may renew them in their file at any time.
type keyring struct {
	current  atomic.Pointer[credentials.Value]
	renewing sync.Mutex
}

func (k *keyring) Retrieve() (credentials.Value, error) { return *k.current.Load(), nil }

func (k *keyring) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

// IsExpired keeps the library from holding a copy.
func (*keyring) IsExpired() bool { return true }

// renew reads the keys again. If that fails, as while their file is being written, the old ones stay.
func (k *keyring) renew() error {
	k.renewing.Lock()
	defer k.renewing.Unlock()
	keys, err := readKeys()
	if err != nil {
		return err
	}
	value, err := keys.GetWithContext(nil)
	if old := k.current.Load(); err == nil && (old == nil || *old != value) {
		k.current.Store(&value)
	}
	return err
}

// isOutdated reports whether a request has been refused, and there are now other keys than it used. Such a request has had no effect.
func (k *keyring) isOutdated(used *credentials.Value, failure error) bool {
	switch minio.ToErrorResponse(failure).StatusCode {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
		_ = k.renew() // The refusal says more.
		return k.current.Load() != used
	}
	return false
}

// renewed returns a request that is made once more if its keys were outdated.
func (k *keyring) renewed(request func() error) func() error {
	return func() error {
		used := k.current.Load()
		if err := request(); !k.isOutdated(used, err) {
			return err
		}
		return request()
	}
}

// readKeys takes static keys from the environment, or else from the file that it names.
// The library's own providers are not used, because they may run programs and contact sign-on and metadata services.
func readKeys() (*credentials.Credentials, error) {
	id, secret, token := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	if name := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"); id == "" && name != "" {
		data, err := text.ReadFile(name)
		if err != nil {
			return nil, err
		}
		file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, data)
		if err != nil { // Its message quotes the line, which may be a secret.
			return nil, fmt.Errorf("%s is not a credentials file", name)
		}
		profile := file.Section(cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
		id, secret, token = profile.Key("aws_access_key_id").String(), profile.Key("aws_secret_access_key").String(), profile.Key("aws_session_token").String()
	}
	if id == "" || secret == "" {
		return nil, errors.New("give the bucket's keys in $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, or in the file that $AWS_SHARED_CREDENTIALS_FILE names")
	}
	return credentials.NewStaticV4(id, secret, token), nil
}

package objects

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASecretInTheCredentialsFileIsReadWhole(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	for _, secret := range []string{"pass#word", "pass;word"} {
		if err := os.WriteFile(file, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = "+secret+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		keys, err := readKeys()
		if err != nil {
			t.Fatal(err)
		}
		if got, err := keys.GetWithContext(nil); got.SecretAccessKey != secret {
			t.Errorf("%q is read as %q: %v", secret, got.SecretAccessKey, err)
		}
	}
}

package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"gopkg.in/ini.v1"

	"github.com/barge-chain/barge/internal/text"
)

type bucket struct {
	core   minio.Core
	writer *minio.Client // repeats no request, since the first try might land after a later put
	name   string
	prefix string // empty, or ends with a slash
}

// openBucket takes s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
// The endpoint has no default, and the region is never looked up, so requests go only where the operator has said.
func openBucket(location string) (Store, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.User != nil || s3utils.CheckValidBucketName(u.Host) != nil {
		return nil, errors.New("a bucket's URL is s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	}
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("a bucket's URL takes endpoint and region, and not %q", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL")))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("name the bucket's server with ?endpoint=https://HOST or $AWS_ENDPOINT_URL")
	}
	if endpoint.User != nil || endpoint.RawQuery != "" { // The URL is logged.
		return nil, errors.New("the endpoint takes no credentials and no query: give the keys in $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	}
	keys, err := readKeys()
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	options := minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", MaxRetries: 2, Transport: onlyS3{transport},
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), "us-east-1"),
	}
	core, err := minio.NewCore(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	options.MaxRetries = 1
	writer, err := minio.New(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	return &bucket{*core, writer, u.Host, strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}, nil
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

func (b *bucket) Get(ctx context.Context, key string, limit int) (data []byte, err error) {
	err = patiently(ctx, func() (err error) {
		data, err = b.get(ctx, key, limit)
		return err
	})
	return data, err
}

func (b *bucket) get(ctx context.Context, key string, limit int) ([]byte, error) {
	body, info, _, err := b.core.GetObject(ctx, b.name, b.prefix+key, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return readUpTo(body, info.Size, limit)
}

// Put needs more than a status of 200, which any web page gives. Most servers name the bytes' MD5 as their ETag.
// If one does not, as with some kinds of encryption, the object is read back.
func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	var info minio.UploadInfo
	err := patiently(ctx, func() (err error) {
		info, err = b.writer.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(data), int64(len(data)),
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true})
		return err
	})
	if err != nil || strings.EqualFold(info.ETag, fmt.Sprintf("%x", md5.Sum(data))) {
		return err
	}
	stored, err := b.Get(ctx, key, len(data)+1)
	if errors.Is(err, ErrMissing) || err == nil && !bytes.Equal(stored, data) {
		return fmt.Errorf("the server has accepted the object %s, and does not give it back", key)
	}
	return err
}

func (b *bucket) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}
		if after != "" { // SeaweedFS lists other folders too after a key that is outside this one.
			options.StartAfter = b.prefix + after
		}
		for object := range b.core.ListObjectsIter(ctx, b.name, options) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), object.Err) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The library then ends the list as if it were whole.
			yield("", ctx.Err())
		}
	}
}

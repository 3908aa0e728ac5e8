package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// idleConnections are kept for a minute. They cover a burst of puts and one of checks, each of which would otherwise pay for a handshake.
const idleConnections = 1024

type bucket struct {
	core   minio.Core
	writer *minio.Core // repeats no request, since the first try might land after a later put
	keys   *keyring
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
	keys := new(keyring)
	if err := keys.renew(); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, idleConnections
	options := minio.Options{
		Creds: credentials.New(keys), Secure: endpoint.Scheme == "https", MaxRetries: 2, Transport: onlyS3{transport},
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), "us-east-1"),
	}
	core, err := minio.NewCore(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	options.MaxRetries = 1
	writer, err := minio.NewCore(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	return &bucket{*core, writer, keys, u.Host, strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}, nil
}

func (b *bucket) Address() string { return b.core.EndpointURL().Host + "/" + b.name + "/" + b.prefix }

func (b *bucket) Get(ctx context.Context, key string, from, limit int) (data []byte, err error) {
	err = patiently(ctx, b.keys.renewed(func() (err error) {
		data, err = b.get(ctx, key, from, limit)
		return err
	}))
	return data, err
}

func (b *bucket) get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	var options minio.GetObjectOptions
	if from > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", from, from+max(limit, 1)-1))
	}
	body, info, header, err := b.core.GetObject(ctx, b.name, b.prefix+key, options)
	if answer := minio.ToErrorResponse(err); answer.Code == minio.NoSuchKey {
		return nil, ErrMissing
	} else if from > 0 && answer.StatusCode == http.StatusRequestedRangeNotSatisfiable { // The object ends before the offset.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	if header.Get("Content-Range") != "" {
		from = 0 // Otherwise the server sends all of the object.
	}
	data, err := readUpTo(body, info.Size, from+limit)
	return data[min(from, len(data)):], err
}

// Put needs more than a status of 200, which any web page gives. Most servers name the bytes' MD5 as their ETag.
// If one does not, as with some kinds of encryption, the object is read back.
func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	var info minio.UploadInfo
	sum := md5.Sum(data)
	err := patiently(ctx, b.keys.renewed(func() (err error) {
		info, err = b.writer.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(data), int64(len(data)),
			base64.StdEncoding.EncodeToString(sum[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
		return err
	}))
	if err != nil || strings.EqualFold(info.ETag, fmt.Sprintf("%x", sum)) {
		return err
	}
	stored, err := b.Get(ctx, key, 0, len(data)+1)
	if errors.Is(err, ErrMissing) || err == nil && !bytes.Equal(stored, data) {
		return fmt.Errorf("the server has accepted the object %s, and does not give it back", key)
	}
	return err
}

func (b *bucket) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		after, isEnough := after, false
		err := b.keys.renewed(func() error {
			options := minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}
			if after != "" { // SeaweedFS lists other folders too after a key that is outside this one.
				options.StartAfter = b.prefix + after
			}
			for object := range b.core.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil {
					return object.Err
				}
				after = strings.TrimPrefix(object.Key, b.prefix)
				if isEnough = !yield(after, nil); isEnough {
					break
				}
			}
			return ctx.Err() // The library then ends the list as if it were whole.
		})()
		if err != nil && !isEnough {
			yield("", err)
		}
	}
}

package s3

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAmazonsVariablesAreFollowedOrRefused(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Contains(t, r.Header.Get("Authorization"), "/eu-north-1/")
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "", "AWS_DEFAULT_REGION": "eu-north-1", "AWS_CA_BUNDLE": bundle,
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test",
	} {
		t.Setenv(name, value)
	}
	place, err := At("s3://backups")
	require.NoError(t, err)
	names, err := place.List("")
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, names)

	require.NoError(t, os.WriteFile(bundle, nil, 0o600))
	_, err = At("s3://backups")
	require.ErrorContains(t, err, "has no certificate")

	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL+"/storage/v1/s3")
	_, err = At("s3://backups")
	require.ErrorContains(t, err, "under a path is not supported")
}
